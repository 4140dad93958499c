# W63: `now()` followed two zones that jumped while the third was cut off

- **Found by** a tester (a model).
- **Symptom.** Cluster time lagged the date by an hour. After the partition, `now()` stayed a day ahead on all nodes, although one zone's clocks had always been right.
- **Cause.** The two zones took their jump for one of all zones. The third, once restarted, followed any majority that a peer followed.
- **Fix.** Until every zone has answered, a jump is provisional. The node does not pass it on, and undoes it if any zone shows the earlier time.
- **Test.** `CalendarTimeTest.zoneThatWasCutOffOutweighsTwoZonesThatJumpedMeanwhile`.
- **Restarts during the partition** lost that state. It is now in `membership/calendar`. A node that starts with a wrong clock has seen no jump, so its choice among some of the zones
  is provisional too: its pongs say so, and it yields to a peer's verified time. Tests: `jumpDuringAPartitionIsUndoneAfterRestarts`, `zonesThatStartedWithWrongClocksFollowTheZoneThatWasCutOff`.
- **In 0.6.0, a restart of all nodes** forgets a jump that one zone had outweighed without any partition, as a tester (a model) showed.
  A patch saved the offsets between the zones. It passed that test, but real nodes still followed the two wrong zones, in one run. The cause was not found, and the patch was undone.
- **Tried and undone.** Letting a starting node choose despite a peer's provisional time made it keep its own wrong clock (`zoneThatStartsLastFollowsTheProvisionalCalendar`).
- **Impossible during the partition.** Either the two zones have become a day fast, or all three were a day slow and these two have been corrected. They see the same in both
  cases, and P4 requires opposite answers. `twoZonesIgnoreTheirJumpWhileTheThirdIsCutOff` is expected to fail. Likewise, if the clocks jump while their nodes are stopped and the third zone
  restarts too, no node has seen a jump, and the majority wins.
- **Cost.** One byte in that file, and up to two in a provisional pong.

## Independent check for 0.7.0

A model that had not written the argument checked it. It holds for a jump during a partition, and for one during a reboot of all machines. It did not cover three cases, in which a node has or could have the evidence:

- All nodes restart after they have outweighed a jump.
- The clocks jump during a full stop without a reboot, which the monotonic clocks measure.
- The third zone stops after the jump was outweighed. The other two then followed their own clocks.

**Fix.** `VerifiedCalendar` stores the last choice among all zones: its offset from the monotonic clock, and those of the node's wall clock and the median. It applies for as long as a zone matches it within 1 s.
The undone patch dropped its record after the first full round, when a cold node's samples can be further off than the 50 ms of the ordinary rule. That may be why it failed on real nodes; it was not run again.

**Tests.** Three in `CalendarTimeTest`, one with imprecise first samples, and `ClockIT.nowIgnoresTwoFastZonesAfterAFullStopWhileClusterTimeLags`. **Cost.** The file `membership/verified-calendar`.
