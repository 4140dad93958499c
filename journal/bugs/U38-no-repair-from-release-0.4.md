# U38: a damaged block was not repaired from replicas of 0.4.0

- **Found by** a tester (a model), in three runs on real nodes. The control with 0.5.0 passed.
- **Symptom.** `rondo_damaged_rows` stayed 1 on an upgraded node whose other replicas all ran 0.4.0, which stalled the documented rolling upgrade. No answer was wrong.
- **Cause.** `RowRepair` only sent `RepairRequest`, which 0.4.0 does not know.
- **Fix.** If no peer serves that request, a linearizable read fetches the rows, so they include all that the replica has applied. The result names no frontiers,
  only a timestamp above all that it includes. So the replica stores the rows once it is complete beyond that timestamp.
- **Rejected.** A copy of the whole range: the replica would not be current meanwhile. A `Probe` for the peer's frontiers: a restart between the read and the probe can lower them.
- **Tests.** `DamageScenarioTest.damagedRowsAreRepairedFromRelease04` and the two `repairFromRelease04` tests. With two real nodes of 0.4.0, 133 rows were repaired under 1,071 updates, and all rows were right afterwards.
- **Cost.** Each MiB waits for a barrier, four at a time on a loop. So a whole row store is repaired much faster once a second replica is upgraded.
