# X28: a write to a partition with lost rows blocked the partition

**Found by** a model that read the code. On a real node without other replicas, one block of a wide partition was damaged. A write to any of its rows then timed out, and its intact rows were unreadable until `recover-range`.

**Cause.** No replica supplied the input of a transaction if any key of the token was damaged. And a write that needs a lost row committed, but could never execute.

**Fix.** Once a repair finds keys damaged on all voters, the replica supplies the token's other rows, and refuses transactions that read those keys before it votes.

**Test.** `DamageScenarioTest.rowThatIsLostOnAllReplicasBlocksNoOtherRow`.

**Open.** A write that commits before the loss is known, such as the one whose read finds it, still blocks its partition (`writeThatCommitsBeforeALossIsKnownBlocksNoOtherRow`).
No safe rule can drop it. A coordinator answers before the outcome is stored elsewhere, and may have read the row before the damage.
If it then crashes, every disk looks as if the write had never run. Dropping it would lose an acknowledged write to the transaction's intact rows, which needs the operator's consent.

**What failed.** Only voters supply an input. In [a prototype](../patches/drop-write-with-lost-input.patch), the write ended without effect once every voter had stated that the row is lost, and that it had never supplied it to this write.
That unblocked the partition in the simulator. But a restart erases that knowledge: with the replicas restarted, an acknowledged write was dropped (`writeThatWasExecutedBeforeALossIsNotDropped`).
A safe version needs a durable bound on the transactions that a replica may have served, checked before every read of an input, and must exclude former voters. That was not built.

**Cost.** None without damage.

**In 0.7.0** the partition is still blocked until `recover-range`, but that [discards no readable row](W9-damaged-blocks-in-a-wide-partition.md).
