# U50: a read of an expired cell is refused while the disks are full

- **Found by** a tester (a model), on real nodes.
- **Symptom.** Other files left 20 MiB on all three replicas, and a TTL ended. Reads of that partition got `Overloaded` (`disk_full`), although reads of single partitions should go on.
- **Cause.** The first read that sees an expiry commits, so that no node with a slower clock can return the cell afterwards. A critical replica stores no transaction.
- **Fix.** If the commit is refused as `disk_full`, the read starts a barrier at the current time, and answers once a majority is durably complete. It does not wait for the watermark, which a dead replica delays beyond the timeout. Unlike a commit, a barrier journals no rows and needs no recovery.
- **Cost.** About 120 bytes of journal for each barrier, and a flag in `DiskReport`. Each range that a stopped replica has missed a barrier on must catch up, which waits for space.
- **Real nodes.** With 20 MiB free, 80,000 reads over 16,000 expiring rows were all right, also with one node killed. None failed but one in flight at that node.
- **What remains.** Such reads are refused again once a replica's journal has filled its segments, and another would leave less than 40 MiB. Every safe answer needs a durable record, and a failed write would stop the node. With 1 MiB free, the refusals began after 15 s, and no node stopped.
- **Tests.** `ExpiryTest.readSeesExpiryWhileNoReplicaCanStoreATransaction` and `DiskSpaceScenarioTest.barrierSettlesExpiryDurablyOnCriticalReplicas`. `readsStartNoBarrierOnceTheJournalOfAReplicaIsFull` shows the remainder.

**In 0.7.0** the [reserve file](K7-expiring-rows-fill-the-disk.md) keeps such disks from becoming critical, unless other files take it too.
