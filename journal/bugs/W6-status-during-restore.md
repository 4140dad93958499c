# W6: a status query during a restore answered ABORTED

**Found by.** A tester (a model), on real nodes.

**Symptom.** Requests that the backup held as `APPLIED` were reported as `ABORTED` during the restore.

**Cause.** Only statements on user tables were refused, not queries of `system.transactions`.

**Fix.** A status query is refused during a restore, and before the first DDL, when a restore can still start. The check runs at
execution, so the query can always be prepared.

**Test.** `RestoreServiceTest.statusesAreRefusedUntilTheRestoreHasFinished`.

**Cost.** A cluster that has never had a keyspace answers no status query.
