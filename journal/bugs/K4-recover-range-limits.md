# K4: three limits of recover-range

**Found by.** The developers (models), as documented limits.

**Symptom.** (1) An acknowledged write to a healthy range was dropped if it was batched with a transaction on a lost range. (2) A
replica that failed just after the command blocked a dropped transaction for good. (3) If the engines of the remaining nodes
cannot reach each other between the loss and the command, an invalidated transaction can commit on its healthy range. All three
were shown in the simulator only.

**Cause.** (1) A batch is dropped as a whole. (2) The drop waits for every replica that is not lost, and nothing could declare
that one lost. (3) The invalidation is stored only on the forced range, and the command relies on 5 s for it to spread.

**Fix.** (1) Commands share a batch only if their tokens have the same replica sets. Running the healthy commands of a dropped
batch was rejected, because their results may differ from those acknowledged. (2) After an earlier recovery, the command accepts a
node whose removal has started, even if it has no range to force. (3) A recovery without the forced range commits only
once every remaining replica has accepted, in the loss's epoch. One that knows the invalidation, or has an outcome that skips the
transaction, invalidates it instead. One that has accepted ignores an older invalidation. No wait is involved.

If no remaining replica has a trace of the invalidation, their state equals that after an acknowledged commit, so the transaction
must commit. Its commands are then dropped, which agrees with every answer. The simulator's agreement check allows that one case.

**Test.** `LossScenarioTest`: (1) `requestOfHealthyRangeIsNotDroppedWithOthersOnItsToken`; (2)
`dropThatWaitsForAnotherDeadReplicaEndsOnceThatIsDeclaredLost`, with
`RangeRecoveryTest.nodeThatIsBeingRemovedAfterRecoveryCanBeDeclaredLost`; (3)
the four tests `invalidationThat…`. Without the fix, one stops a replica at a second decision, and two commit below applied writes or a barrier.

**Cost.** Contended transactions over many replica sets form smaller batches. `bench --workload trade --players 20 --clients 400`
on 12 small nodes with 4 shared CPUs, one run each: 1,265 trades a second before, and 1,296 after. A patched build that treated
each of the 64 ranges as its own replica set, as in a cluster of about 200 nodes, reached 426, and refused 21% with `Overloaded`.

A tester (a model) later ran a drop of 300 purchases a second on 17 cold nodes with round trips of 30 to 50 ms. In four runs, the median latency was 426 to 1,051 ms and 0 to 44% were refused.
In two runs of 0.5.0, it was 150 and 237 ms, and one request was refused. With 14 nodes and 10 ms, the throughput was equal. The rule stays, because the alternative loses acknowledged writes.
