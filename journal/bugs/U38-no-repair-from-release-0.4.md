# U38: a damaged block is not repaired from replicas of 0.4.0

- **Found by** a tester (a model), in three runs on real nodes. The control with 0.5.0 passed.
- **Symptom.** `rondo_damaged_rows` stays 1 on an upgraded node whose other replicas all run 0.4.0, which stalls the documented rolling upgrade. No answer was wrong. Upgrading a second replica ends it.
- **Cause.** `RowRepair` only sends `RepairRequest`, which 0.4.0 does not know.
- **Open.** No fix was tried. A copy of the whole range would work with 0.4.0, but writes are refused while one replica copies and another is down.
- **Test.** `DamageScenarioTest.damagedRowsAreRepairedFromRelease04` is expected to fail.
