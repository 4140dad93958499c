# K17: a rebooted node waits for a dead replica

**Found by** the project, and shown on real nodes by a model: with one replica dead, a reboot of a second stops service until `admin confirm-disk`.

**Why it stays.** A has rebooted, B is silent and C lags. Either A's disk is current, or A and B acknowledged a write and A was then restored from a copy. A and C have the
same state in both cases, and serving loses that write in the second. The same holds while a wiped B is being replaced.

**The case that this does not cover.** A node that is taking over ranges from a dead one also waited for it after a reboot, unless it had that node's address. The two are in
no replica set together, so every majority that counted its vote has another member that must answer. It now skips a node that is being removed and shares no set with it, once a
majority of the metadata replicas has confirmed its topology. This was shown by the unit test only.

**Tests.** `RollbackCheckTest.nodeThatTakesOverARangeNeedsOnlyItsIntactReplicas`. Expected to fail: `rebootedNodeWithACurrentDiskStartsWhileOneReplicaIsDead`. **Cost.** None.

**Waiting for each range separately** is not built. Withholding only the restart notice of an unproven range is not enough, by reasoning: a peer stores one notice for all ranges that it shares with
an engine. The notice that A sends to C for a proven range would also disown A's lost votes on the range with the silent B, and B and C could later invalidate an acknowledged write.
Notices must first name their ranges, and the engine must answer nothing on the others, promises and copies included. That changes recovery, and needs the model checker.
