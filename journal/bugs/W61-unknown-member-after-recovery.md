# W61: a member that the survivor never knew replaced the recovered schema

- **Found by** a tester (a model), on real nodes.
- **Symptom.** A node joined while the later survivor was down. After `recover-range` it returned, and every node took its schema. A new table vanished, and its rows appeared in another.
- **Cause.** A forced metadata range reuses register versions, and reused node IDs. Only the nodes that were named as lost were ignored.
- **Fix.** A node stops, and stores nothing, if a later state of its cluster has no record of it. Its directory thus stays older, and no peer admits it. The forced state skips 1,000 node IDs.
- **Test.** `RangeRecoveryTest.memberThatTheSurvivorNeverKnewStopsAndChangesNoRegister`.
- **Cost.** Nodes that join after such a recovery have IDs above 1,000.
