# U34: healthy nodes judged their disks slow, and shed their clients

- **Found by** a model, on 300 local nodes that shared one disk and saturated the CPUs.
- **Symptom.** Nodes refused clients with `Unavailable`, although their disk was that of their peers. On three real nodes, one whose disk had been slow during its last writes
  still answered 503 on `/health` once all disks were as slow, and 8 s after all had recovered, when the run ended.
- **Cause.** Only requests caused syncs, so replicas with few requests compared measurements of different times, and an idle one never revised its verdict. A sync's duration also includes
  the wait of two threads for a processor. The same mistake made a node shed after a pause because of its peers' load, however long ago that had ended.
- **Fix.** While a replica's syncs look slow, it and the other replicas sync a record that changes nothing. A slow sync must take three times the delay of the node's threads.
  A serving node forgets its peers' load 2 s after their last report.
- **Real nodes.** In the run on three nodes, the node now sheds while only its disk is slow, and serves within 2 s once all are.
- **Test.** `SickNodeScenarioTest.slowDiskOfAnIdleCluster*` and `syncsThatWaitForLateThreadsAreNoSlowDisk`; `SheddingPolicyTest.pauseShedsNothingAfterTheLoadHasEnded`.
- **Cost.** Up to 20 syncs a second on each idle event loop that shares a range with a slow disk.
