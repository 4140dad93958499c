# W236: a deletion by a computed key repeated events of the feed

- **Found by** a tester (a model), on real nodes of 0.7.0.
- **Symptom.** The feed credited 2,000 coins for 1,000. With ten rows of 4 MB the transaction never ran, and the feed reported deletions of rows that still existed.
- **Cause.** `FeedTables` read each deleted row on demand while it published the changes. `BatchWorkspace` took its checkpoint at the first missing row, so the rollback kept the changes before it. Their bytes also counted toward the size at which a transaction ends.
- **Fix.** The coordinator puts an update without operations before such a deletion, so the row is located with all others, before anything is published. Replicas of 0.7.0 run that correctly too. A rollback now also drops every change of the command that lacked rows. It keeps their byte count, which only a command of 0.7.0 can have: that count decides which commands a transaction runs, so it must be equal in both releases.
- **Cost.** In a table with a feed, these deletions count toward the 128 rows that computed keys may read.
- **Test.** `FeedTablesTest.deletionByComputedKeyPublishesEachChangeOnce` and `deletionOfRelease07PublishesEachChangeOnce`, in the engine's own workspace.
