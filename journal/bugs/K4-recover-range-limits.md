# K4: three limits of recover-range

**Found by.** The developers (models), as documented limits.

**Symptom.** (1) An acknowledged write to a healthy range was dropped if it was batched with a transaction on a lost range. (2) A
replica that failed just after the command blocked a dropped transaction for good. (3) If the engines of the remaining nodes
cannot reach each other between the loss and the command, an invalidated transaction can commit on its healthy range. All three
were shown in the simulator only.

**Cause.** (1) A batch is dropped as a whole. (2) The drop waits for every replica that is not lost, and nothing could declare
that one lost. (3) The invalidation is stored only on the forced range, and the command relies on 5 s for it to spread.

**Fix.** (1) A batch with mixed replica sets is marked in its definition, and a drop runs those of its commands that need no lost range. Their results could differ from
the coordinator's, so it answers or retries each command only once one of that command's ranges stores the outcome or the invalidation. (2) After an earlier recovery, the command accepts a
node whose removal has started, even if it has no range to force. (3) A recovery without the forced range commits only
once every remaining replica has accepted, in the loss's epoch. One that knows the invalidation, or has an outcome that skips the
transaction, invalidates it instead. One that has accepted ignores an older invalidation. No wait is involved.

If no remaining replica has a trace of the invalidation, their state equals that after an acknowledged commit, so the transaction
must commit. Its commands that need the lost range are then dropped, which agrees with every answer. The simulator's agreement check allows that one case.

**Test.** `LossScenarioTest`: (1) `requestOfHealthyRangeIsNotDroppedWithOthersOnItsToken`; (2)
`dropThatWaitsForAnotherDeadReplicaEndsOnceThatIsDeclaredLost`, with
`RangeRecoveryTest.nodeThatIsBeingRemovedAfterRecoveryCanBeDeclaredLost`; (3)
the four tests `invalidationThat…`. Without the fix, one stops a replica at a second decision, and two commit below applied writes or a barrier.

**First fix of (1), replaced.** Only commands with equal replica sets shared a batch. A tester (a model) then ran a drop of 300 purchases a second on 17 cold nodes:

| Batches | Median latency at round trips of 30 ms | At 50 ms | Refused |
|---|---|---|---|
| Any commands, in 0.5.0 | 150 ms | 237 ms | one request |
| Equal replica sets | 426 and 1,051 ms | 608 and 666 ms | 0 to 44% |
| Mixed, for connected commands of a backlog (chosen) | 154 ms | 246 ms | none |

`MixedBatchScenarioTest` covers the mixed batches.

**Cost.** A command in a mixed batch takes one more round trip. Batches are mixed only once every node runs 0.6.0, so the refusals remain during an upgrade.
