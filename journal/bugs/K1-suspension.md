# K1: a TTL that started after a suspension ended early

**Found by** the project, by reasoning. It was shown with simulated clocks only, since the tests cannot suspend a machine.

**Cause.** A majority of a range wakes with a confirmed time that is behind by the suspension. After a jump of the wall clock, it held TTLs for only 0.5 s. If it reached
no other node by then, as when the network returns late, it started them at the old time.

**Fix.** If the kernel's boot clock shows the suspension, the node has lost count, as after a reboot. It starts no TTL until it takes a settled time or a ballot ends.

**Still open.** If all clocks of those machines stop, a suspension and late messages from the other nodes give them the same inputs. They would have to hear from a
majority of every range before each TTL, so one lost range would stop them all. If only the wall clock shows the suspension, it is equal to a wrong step of that clock,
which must fail no request.

**Tests.** `TtlStartTest.suspendedMajorityStartsNoTtlUntilItReachesTheOthers`. Expected to fail: `suspensionThatNoKernelCountsStartsNoTtlBehind`.

**Cost.** After a suspension of all machines, writes with a TTL are refused for about 6 s.

## Independent check for 0.7.0

A model that had not written the argument checked it. It holds if every clock stops. It did not hold for a suspension that the wall clock shows: P4 lets a wrong step delay requests, and peers can tell the two cases apart.
After 0.5 s an isolated majority started TTLs 600 s behind.

**Fix.** `WallJumpCheck` holds TTLs until the node has caught up, a peer without the jump has its time, or a majority of every range has used no later time. The test above now runs with and without the kernel's count.

**Cost.** If all reachable wall clocks step forward while a range has no majority, writes with a TTL are refused, as in [K19](K19-ttl-refused-after-full-stop.md).
