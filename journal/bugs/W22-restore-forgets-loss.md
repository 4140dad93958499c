# W22: a restore forgot a recovery with data loss

**Found by.** A tester (a model), on real nodes.

**Symptom.** After `recover-range`, a backup and a restore, requests that had been `APPLIED` were `ABORTED` in place of unknown.

**Cause.** Losses are part of the topology, which a backup does not hold.

**Fix.** The schema in a backup lists them, with the source's ranges. The coordinator puts the time of an inherited loss into the
request's guard. That is safe because the list never changes after the restore.

That caused a regression, which a second tester (a model) found: a loss that fast cluster time had dated a year ahead made outcomes unknown
in the restored cluster for that year. A loss now also holds the time of the restore, which replaces a later date. The later date still applies to the IDs that the fast clocks may
have created. At first those were the IDs of its last 24 hours, so an older one read as `ABORTED` once its date arrived. They now start 24 hours before the
founding, whose time is part of the cluster ID. For a source that an earlier release founded, the later date applies to all IDs.

**Impossible.** The source itself, and a restore of a backup that was taken while the clocks were still fast, give unknown outcomes until that date. Take a cluster whose
time leads by a year, and an ID that is created two days after the loss. Take another whose wall clocks are all three days slow, in which a client with a right clock sent that ID
a day before the loss, while the survivor was cut off. The survivor's disk and all clocks of the nodes are equal in both. `ABORTED` would be wrong in the second, and depend on a clock.
`InheritedLossTest.ownLossDatedInTheFutureDoesNotCoverLaterIds` is expected to fail.

**Test.** `InheritedLossTest`, `RequestRetentionTest.inheritedLossMakesAbsentOutcomesUnknownOnItsTokens` and `RestoreAfterLossIT`.

**Cost.** An optional trailing field in the schema and one in the guard, only in such clusters. New cluster IDs are version 7 UUIDs. The backup format stays 3. A
backup through a node of an earlier release has no such list.

## Independent check for 0.7.0

A model that had not written the argument checked it. It holds: cluster time may be the only right clock, so no ID below it can be proved newer than the loss. The result is an error, never a wrong status.
It also refuses new requests with such IDs, which is needed for the same reason. The [fault model](../../docs/guarantees.md#fault-model) states it.
