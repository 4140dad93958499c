# X200: one deletion in a table with a feed stopped all replicas, again at each start

- **Found by** testers (models), on real nodes of 0.7.0.
- **Symptom.** A `DELETE` of 150 rows of 1 MB failed the journal of each replica with 300 MB unsynced. One of 100 rows of 4 MB by computed keys exhausted their heaps.
- **Cause.** Each change holds the previous row. Only the limit of 192 MiB on the input bounded those, and nothing did for computed keys.
- **Fix.** A command fails, alike on all replicas, if its previous rows exceed 48 MiB. That is three rows of the largest size. A command of 0.7.0 cannot fail instead, because a replica with a larger heap may have applied it. It applies, and its changes beyond the limit omit the previous rows, which it then need not read. Both clusters that the scripts had put into the crash loop started with this release, and had applied the deletion.
- **Cost.** Larger requests must be split, or delete a range. Until the rolling upgrade is complete they are not refused, unless their keys are computed. They can then still stop replicas of 0.7.0, and some of their events lack `before`.
- **Test.** `FeedTablesTest.previousRowsHaveALimit` and `oversizedDeletionOfRelease07AppliesWithinTheLimit`.
