# W42: a node served without one of its membership files

- **Found by** two testers (models), on real nodes.
- **Symptom.** Without `membership/cluster`, a node took an old ring from a stale seed, and served ranges that it had handed over. Without `membership/schema`,
  it voted with a schema from before a `TRUNCATE`. Both lost rows and gave two CAS winners.
- **Cause.** A missing file counted as one that was never written.
- **Fix.** The identity file lists each membership file before the node uses its contents, and each of those ends with the directory's random ID. A missing or
  foreign file leads to the quarantine. The first start of 0.6.0 converts older files, and resumes after a crash.
- **Older directories** have no list, so one that has lost `schema` looks like one that never had it. The conversion therefore deletes its marker: the node waits until the other
  replicas have answered and it has their schema (`DataDirectoryTest.markerOfAnOlderDirectoryIsKeptOnlyWithASchema`). A first attempt checked the cached version instead, and failed on real nodes: gossip had brought an old schema by then.
  A cluster without any keyspace needs all nodes up for its upgrade.
- **An older directory without `roles`** could take those of a stale peer, and accept a replaced password. The conversion notes that in `membership/rolecheck`, and a node with TLS
  then serves clients only once it has read the roles from the metadata range. A stop during that wait opened the CQL port briefly; its fix has no test.
- **An older directory without `clock`** has forgotten which times it confirmed. It loses its marker too, so it votes only once the other replicas of its ranges have answered.
  `DataDirectoryTest.detectsMissingFileOfAnOlderDirectory` covers both files.
- **Still open.** If every node loses `clock` before that first start, a cluster whose ring has never changed takes its time from the wall clocks, and fast ones expire cells early
  (`TtlStartTest.clusterThatLostEveryClockFileIgnoresFastWallClocks`, expected to fail). By the code, any other cluster waits for a time. Resuming from the journal's timestamps was not tried.
- **Tests.** `DataDirectoryTest`: `detectsMissingMembershipFile`, `detectsMembershipFileOfAnotherDirectory`, `resumesInterruptedMigrationOfMembershipFiles`.
- **Cost.** Part of data format 4. The first write of each file also rewrites the identity. A node that loses such a file copies all of its ranges again.

**In 0.7.0.** A node refuses an older directory without `clock`, and changes no file, so that its own release can save the time first. Test: `DataDirectoryTest.refusesOlderDirectoryWithoutAClockFileAndLeavesItsFormat`.
