# W22: a restore forgot a recovery with data loss

**Found by.** A tester (a model), on real nodes.

**Symptom.** After `recover-range`, a backup and a restore, requests that had been `APPLIED` were `ABORTED` in place of unknown.

**Cause.** Losses are part of the topology, which a backup does not hold.

**Fix.** The schema in a backup lists them, with the source's ranges. The coordinator puts the time of an inherited loss into the
request's guard. That is safe because the list never changes after the restore.

**Test.** `RequestRetentionTest.inheritedLossMakesAbsentOutcomesUnknownOnItsTokens` and `RestoreAfterLossIT`.

**Cost.** An optional trailing field in the schema and one in the guard, only in such clusters. The backup format stays 3. A
backup through a node of an earlier release has no such list.
