# U50: a read of an expired cell is refused while the disks are full

- **Found by** a tester (a model), on real nodes.
- **Symptom.** Other files left 20 MiB on all three replicas, and a TTL ended. Reads of that partition got `Overloaded` (`disk_full`), although reads of single partitions should go on.
- **Cause.** The first read that sees an expiry commits, so that no node with a slower clock can return the cell afterwards. A critical replica stores no transaction.
- **Open.** An answer without the commit could be contradicted. Admitting only these commits would let reads use up the last space. No fix was tried.
- **Test.** `ExpiryTest.readSeesExpiryWhileNoReplicaCanStoreATransaction` is expected to fail.
