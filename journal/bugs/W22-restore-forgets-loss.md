# W22: a restore forgot a recovery with data loss

**Found by.** A tester (a model), on real nodes.

**Symptom.** After `recover-range`, a backup and a restore, requests that had been `APPLIED` were `ABORTED` in place of unknown.

**Cause.** Losses are part of the topology, which a backup does not hold.

**Fix.** The schema in a backup lists them, with the source's ranges. The coordinator puts the time of an inherited loss into the
request's guard. That is safe because the list never changes after the restore.

That caused a regression, which a second tester (a model) found: a loss that fast cluster time had dated a year ahead made outcomes unknown
in the restored cluster for that year. A loss now also holds the time of the restore, which replaces a later date. The later date still applies to IDs from 24 hours
before it on, since the fast clocks may have created lost IDs; only lowering it would report those as `ABORTED` once the date arrives.

**Open.** The source itself, and a restore of a backup that was taken while the clocks were still fast, give unknown outcomes until that date. A lost ID
that is over 24 hours after the restore and over 24 hours before the loss's date is not covered.
`InheritedLossTest.ownLossDatedInTheFutureDoesNotCoverLaterIds` is expected to fail.

**Test.** `InheritedLossTest`, `RequestRetentionTest.inheritedLossMakesAbsentOutcomesUnknownOnItsTokens` and `RestoreAfterLossIT`.

**Cost.** An optional trailing field in the schema and one in the guard, only in such clusters. The backup format stays 3. A
backup through a node of an earlier release has no such list.
