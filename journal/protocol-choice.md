# The choice of the protocol and its fast quorums

## Problem

A CAS should commit in one round trip from any node, also with one of three replicas dead or slow, and a trade must be atomic over two
replica sets. The requirements prescribe the leaderless timestamp-and-dependency family.

## Options

None of the alternatives was built. The costs are counts from their descriptions, not measurements.

| Option | Uncontended CAS | With one of three replicas down | Recovery |
|---|---|---|---|
| A leader for each range | one round trip at the leader, two from elsewhere; a trade adds two-phase commit | a failure detection and an election | simple |
| Accord's quorums | one round trip; the fast quorum of three replicas is all three | the slow path, until the electorate is changed | examines other transactions: the "wait" and "superseding" sets |
| The coordinator syncs its own vote before `PreAccept`, so that two of three suffice | one round trip, and up to three syncs in series | unchanged | local to the transaction |
| **Chosen:** a unanimous path and a quorum path race | one round trip and one sync | one round trip and two syncs, with no timeout | local to the transaction |

The fast quorums are sized so that every recovery majority shows a majority of yes votes if a fast path was taken. A unanimous
shard does so trivially. A shard that contains the coordinator may lack one yes: a majority without the coordinator has at most one no, and counts the
coordinator's vote implicitly; a majority with it finds its commit record. So recovery needs no other transaction.

The price is the restart notice. `PreAccept` leaves before the coordinator's own vote is synced, so a crash can lose a vote that a recovery would count.

## Evidence

A model wrote [the model checker](../model) and ran it on the first draft of the rules, before the engine existed. The results below are from those runs.

## Counterexamples and fixes

A, B and C are replicas; x and y conflict. The quoted words are the fix.

### Unsafe without the fix

1. **`Accept` before the notice handshake** (`TextAcceptBeforeNotice`). A proposes x, B votes yes, A crashes and loses its
   vote. y takes the slow path above x, and C and the restarted A accept it: no x in the dependencies. B and C recover x at `t0` with
   A's implicit yes. Fix: "The node votes, **answers `Accept`**, answers probes and barriers, or coordinates on a range only after ...".
2. **A replica that has applied x answers a late `Accept` for x** (`TextDecidedReplicaAnswers`). Its last applied
   transaction is now x or later, so x's predecessor is missing, and x commits again and executes on stale rows. No crash is
   needed. Fix: "A replica that holds a decision answers `PreAccept`, `Accept` and `Recover` with that decision, never with a vote
   or an acceptance."
3. **One sequence in the notice cannot describe two restarts**. All four readings fail: keep the latest notice
   (`TextLatestNoticeOnly`), keep all (`TextSingleSequenceNotice`), or restart sequences (`TextSequenceReset*`). A lost vote stops being
   disowned, or a committed transaction becomes disowned. Fix: "`RestartNotice` carries the last durable sequence of **every** older
   incarnation, and disowns each incarnation's sequences above its own entry."
4. **Eviction erases the coordinator's promise** (`TextCountVotesAfterEviction`). x is invalidated and evicted at its
   coordinator; a delayed yes then completes the quorum fast path. Fix: "A coordinator stops counting votes for good once it learns a decision, evicts the transaction or restarts."
5. **"Witnessed since the last barrier"** (`TextListSinceLastBarrier`). If the earlier barrier's reply was lost or not
   counted, x is never listed. Fix: "lists every transaction below it that it has witnessed and not evicted, and its watermark. A
   replica is complete up to `X` only if it is also complete up to those watermarks."
6. **Fences do not reach the new replica set** (`TextDrainBelowFence`). {A, B} complete a barrier at `X = 15`; the old epoch
   is drained with `X = 4`; {C, D} commit x at `t0 = 4`, which B already counts as applied or invalid. Fix: "A barrier drains an epoch
   only if its `X` is at least every fence in its replies. Otherwise it is repeated with the highest."

### Stalls without the fix

7. **A watermark that only a minority has reached** (`TextMinorityWatermark`). That replica fails, y carries its watermark, and
   every later barrier lists y. Fix: "The watermark never exceeds what a majority of each shard is durably complete up to."
8. **"No record" from a shard that the asker does not hold** (`TextNoRuleForRemoteNoRecord`, `TextNoRuleForDrainedEpoch`). The
   asker cannot catch up there, so a multi-shard x blocks its other token forever. Fix: "A current replica also answers 'no record' for a
   transaction of a drained epoch that it has not applied. After a 'no record' for a multi-shard transaction, the recoverer sends a
   new `Recover`. If a majority of each of one token's shards promises it with neither a decision nor 'no record', the transaction is invalid."

### Ambiguities with a failing reading

| Mutation | Add |
|---|---|
| `TextVoteTwice` | "A replica votes once per transaction and repeats that vote." |
| `TextSequenceOutOfOrder` | "Sequences are assigned in journal order." (A hazard with one event loop per core and one journal.) |
| `TextMemberFromTopology` | "The member shards are part of the definition; nobody infers them." |
| `TextPartialRecoverCounts` | "A recoverer that learns of further tokens starts again with the definition. Case 3 counts only replies to that `Recover`." |
| `TextDefinitionOnlyInPreAccept` | "`Recover` (if the sender has it), `Accept` and `Commit` carry the definition." |
| `TextNoticeOncePerRange` | "The handshake is per shard: a majority of each of the node's shards in the epoch of the message holds the notice." |
| `TextAttachedRowsByT0` | "Nothing newer: each dependency is the label, or is known to be invalidated, committed below the label or committed above `t`." |
| `TextReadRowsAfterApply` | "A replica that has applied the transaction answers a row read with its `Apply`." |
| `TextEvictByT0` | "An applied transaction is evicted only when `t`, not only `t0`, is below the watermark." |
| `TextVolatileCompleteness` | "Completeness is synced before it is reported." |
| `TextSnapshotWithoutTimestamps` | "A snapshot carries the watermark and the applied transactions that are not evicted, with their timestamps." |
| `TextJointBarrierOldOnly` | "A barrier in a joint epoch needs a majority of both sets." |
| `TextDropBeforeComplete` | "Leaving replicas drop the range once a majority of the new set is complete up to that barrier." |

## Results

### Fixed protocol, random schedules: no violation

| Scenario | Schedules | Actions | Commits | Executions | Finished reads |
|---|---|---|---|---|---|
| `move` | 6,000,000 | 654,730,658 | 8,467,994 | 5,528,948 | 2,482,449 |
| `two-shard-move` | 5,000,000 | 644,040,886 | 6,254,117 | 3,733,557 | 1,937,472 |
| `barrier` | 6,000,000 | 442,581,019 | 10,058,698 | 6,572,124 | 2,649,747 |
| `two-shard-barrier` | 5,000,000 | 566,504,473 | 7,072,223 | 4,271,387 | 2,113,641 |
| `three` | 20,000,000 | 834,543,320 | 30,549,469 | 18,394,101 | 6,557,911 |
| `restarts` | 10,000,000 | 429,252,728 | 14,063,742 | 8,768,909 | 3,193,551 |
| `two-tokens` | 10,000,000 | 416,347,621 | 14,369,045 | 9,175,947 | 3,494,708 |
| `two-shard` | 10,000,000 | 591,474,524 | 13,851,014 | 8,381,236 | 3,344,852 |
| `five` | 5,000,000 | 441,903,581 | 6,976,628 | 4,126,730 | 1,877,639 |
| `non-member` | 5,000,000 | 275,563,486 | 7,607,644 | 4,617,936 | 1,595,583 |
| `disjoint` | 3,000,000 | 278,983,311 | 4,126,973 | 2,310,886 | 879,907 |

### Fixed protocol, exhaustive (safety only): complete, no violation

| Scenario | Transactions | Restarts | Recoveries | Reads | Execution | States |
|---|---|---|---|---|---|---|
| `three` | 2 | 1 | 1 | 0 | no | 345,018,064 |
| `three` | 2 | 0 | 0 | 0 | yes | 14,182,115 |
| `three` | 1 | 1 | 0 | 1 | yes | 5,330,994 |
| `three` | 1 | 1 | 2 | 0 | no | 1,451,863 |
| `three` | 1 | 2 | 1 | 0 | no | 1,483,990 |
| `non-member` | 1 | 1 | 2 | 0 | no | 9,856,882 |

`five` (1 transaction, 1 restart, 1 recovery) did not finish in 70 s. The search uses 64-bit state hashes and the reductions marked in
`exhaustive.rs`: replies sync at once, no duplicate delivery while the first reply can be counted, recoverers on a separate node, and a second clock
either below or above the first. It finds `NoRestartNotice`, `TextAcceptBeforeNotice` and `NoCommitRecordSync`, the three mutations tried with it.

### Mutations

"Schedules" is the first schedule that failed, or the number run. "Actions" is the length of the minimised trace.

| Mutation | Scenario | Violation | Schedules | Actions |
|---|---|---|---|---|
| `TextAcceptBeforeNotice` | three | Visibility | 3,095 | 13 |
| `TextDecidedReplicaAnswers` | three | Visibility | 373 | 26 |
| `TextVoteTwice` | three | Agreement | 489 | 8 |
| `TextSingleSequenceNotice` | two-shard-move | not caught; fails in `tests.rs` | 3,000,000 |  |
| `TextLatestNoticeOnly` | restarts | Visibility | 465 | 20 |
| `TextSequenceResetAllOlder` | restarts | Agreement | 1,826 | 11 |
| `TextSequenceResetPreviousOnly` | restarts | Visibility | 59,722 | 13 |
| `TextSequenceOutOfOrder` | restarts | Visibility | 3,712 | 24 |
| `TextMemberFromTopology` | three | Visibility | 693 | 6 |
| `TextPartialRecoverCounts` | two-tokens | Visibility | 749,429 | 22 |
| `TextDefinitionOnlyInPreAccept` | three | Progress | 1,035 | 15 |
| `TextAttachedRowsByT0` | non-member | Order | 10 | 37 |
| `TextReadRowsAfterApply` | non-member | Result | 31 | 15 |
| `TextCountVotesAfterEviction` | barrier | Agreement | 51,759 | 28 |
| `TextListSinceLastBarrier` | barrier | Completeness | 11 | 14 |
| `TextEvictByT0` | barrier | Visibility | 9,112 | 40 |
| `TextMinorityWatermark` | barrier | Progress | 978 | 16 |
| `TextNoRuleForRemoteNoRecord` | two-shard-barrier | Progress | 40 | 12 |
| `TextVolatileCompleteness` | move | Progress | 69,375 | 31 |
| `TextDrainBelowFence` | move | Completeness | 102,130 | 26 |
| `TextNoticeOncePerRange` | move | not caught; fails in `tests.rs` | 3,000,000 |  |
| `TextSnapshotWithoutTimestamps` | move | Visibility | 120,298 | 28 |
| `TextNoRuleForDrainedEpoch` | two-shard-move | Progress | 2,605 | 31 |
| `TextDropBeforeComplete` | move | Progress | 109 | 24 |
| `TextJointBarrierOldOnly` | move | Completeness | 2,210 | 28 |
| `NoCommitRecordSync` | three | Agreement | 361 | 7 |
| `AnswerRecoverBeforeCommitSync` | three | Agreement | 11,812 | 15 |
| `QuorumPathAfterPromise` | three | Agreement | 1,723 | 16 |
| `QuorumPathAfterAccept` | three | Agreement | 813 | 14 |
| `NonMemberQuorumPath` | non-member | Agreement | 107 | 18 |
| `MajorityQuorumPath` | five | Agreement | 24 | 22 |
| `UnsyncedOwnVoteUnanimous` | three | Agreement | 52,220 | 7 |
| `UnsyncedOwnVoteSlowPath` | three | Visibility | 102,470 | 13 |
| `UnsyncedVote` | three | Visibility | 16,245 | 11 |
| `UnsyncedPromise` | three | Agreement | 394,705 | 18 |
| `UnsyncedAcceptance` | three | Agreement | 217,521 | 12 |
| `NoVoteNotWitnessed` | three, five, two-shard | not caught | 9,000,000 |  |
| `AcceptTimestampNotWitnessed` | three | Visibility | 388 | 17 |
| `SlowPathUsesVoteDependencies` | three | Visibility | 3 | 15 |
| `VoteAfterPromise` | three | Agreement | 141 | 16 |
| `AcceptBelowPromise` | three | Agreement | 215 | 21 |
| `NoLastAppliedDependency` | three | Visibility | 5 | 15 |
| `NoRestartNotice` | three | Visibility | 181 | 7 |
| `NoticeReturnsNothing` | three | Visibility | 571,572 | 23 |
| `NoticeDoesNotDisown` | three | Visibility | 38 | 15 |
| `NoticeDisownsEverything` | three | Agreement | 55 | 7 |
| `VoteAfterNotice` | three, restarts, five, two-shard, move | not caught | 15,000,000 |  |
| `ProbeBeforeNotice` | three, restarts, five, two-shard, move | not caught | 15,000,000 |  |
| `BarrierBeforeNotice` | barrier | Completeness | 33 | 10 |
| `RecoverDoesNotWitness` | three | Visibility | 58,750 | 16 |
| `RecoverIgnoresAccepted` | three | Agreement | 96 | 15 |
| `ImplicitYesNeverCounted` | three | Agreement | 29 | 5 |
| `ImplicitYesDespiteReply` | three | not caught | 3,000,000 |  |
| `ReadWithoutPeer` | three | RealTime | 65 | 10 |
| `ReadSkipsUndecided` | three | RealTime | 22 | 10 |
| `VoteBelowFence` | barrier | Completeness | 186 | 18 |
| `IgnoreWatermarks` | barrier | RealTime | 9,891 | 24 |
| `NoMultiShardRetention` | two-shard-barrier | Progress | 5,941 | 30 |
| `SkipJointStep` | move | Visibility | 6 | 22 |
| `PublishBeforeComplete` | move | Visibility | 936 | 20 |
| `VoteInFencedEpoch` | move | Completeness | 25 | 16 |
| `ProbeInFencedEpoch` | move | not caught; fails in `tests.rs` | 3,000,000 |  |

Three real defects escape 3 million random schedules and are shown only by scripted ones. So a clean random run is weaker evidence for
restarts combined with several ranges or a move than for the rest.

Four rules were never needed. The reasons are arguments, not proofs:

- `NoVoteNotWitnessed`: a no vote need only witness `t0`, because `Accept` witnesses `t` at a majority.
- `VoteAfterNotice`: a peer may keep voting on older incarnations' transactions, because disowning already cancels the implicit yes.
- `ProbeBeforeNotice`: reads depend only on committed transactions, which are durable at a majority. Keep the rule if the
  handshake is also what detects a rolled-back disk, which is not modelled.
- `ImplicitYesDespiteReply`: a coordinator that replies either shows its yes or holds its own disowning notice.
