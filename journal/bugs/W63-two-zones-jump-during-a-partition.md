# W63: `now()` followed two zones that jumped while the third was cut off

- **Found by** a tester (a model).
- **Symptom.** Cluster time lagged the date by an hour. After the partition, `now()` stayed a day ahead on all nodes, although one zone's clocks had always been right.
- **Cause.** The two zones took their jump for one of all zones. The third, once restarted, followed any majority that a peer followed.
- **Fix.** Until every zone has answered, a jump is provisional. The node does not pass it on, and undoes it if any zone shows the earlier time.
- **Test.** `CalendarTimeTest.zoneThatWasCutOffOutweighsTwoZonesThatJumpedMeanwhile`.
- **What remains.** `now()` is wrong in the two zones while the partition lasts, and afterwards if their nodes restart during it.
