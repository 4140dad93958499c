# Anchors for the transactions of a hot token

**Problem.** On 12 nodes, the outage of a buyer's range stopped a whole drop in 3 of 8 runs ([K11](bugs/K11-stuck-transaction.md)). An unreachable
coordinator may have answered its clients, so the replicas of the drop's row could neither finish its batch nor invalidate it.

**Design.** For a transaction with an anchor, `Commit` only announces a timestamp and dependencies, and replicas keep it undecided. Only the coordinator executes it.
It proposes the outcome to the anchor in `Ballot.OUTCOME`, which is below every recovery's. So a transaction still has one decision, and barriers and eviction are unchanged.
If the anchor's range is forced, the transaction is recovered like one without an anchor, once every remaining replica has promised.

| Option | Result |
|---|---|
| An anchor at every conflict, and no deferral of votes ([patch](patches/anchor-every-conflict.patch)) | Each link of a chain of trades takes another round trip. Two tests of `ContentionScenarioTest` and two `tradesWithin` tests of `SlowClusterScenarioTest` failed without a fault. |
| An anchor only on a token that all commands of a batch share (chosen) | Deferral and the rounds of mixed batches remain for other contention. |
| A majority of yes votes orders the transaction | Not built. After the loss of the anchor, a recovery could not find the timestamp, and would report an acknowledged request as aborted. |

**Model checker.** Each of the five `-anchor` scenarios passed 20,000 random schedules. All seven `Anchor*` mutations were caught, the last in schedule 3,657.
Without barriers, the progress check also requires the anchor's replicas to decide alone. Forced ranges are not modelled.

**Real nodes.** A drop ran on 12 nodes that shared 7 busy CPUs, with 300 clients. With anchors it went on in 4 of 4 runs, and no key with a live majority was unreadable. In each, 72 to 88 purchases of
healthy buyers failed in the second of the fault, and the next second had under half of the earlier rate. Without anchors, 1 of 2 runs left the row and 71 other keys blocked.
Rates before the fault were 900 to 1,700 a second with anchors, and 600 to 3,600 without, so the cost is not measured.

`AnchorScenarioTest` fails 6 of 21 cases without anchors, and fails 5 with them.

## What remains

1. A purchase has no anchor until its coordinator has batched four, or has met a pending anchor. Such a purchase can still block the drop's row, and so can a trade on a row that only CASes contend.
2. A mixed batch without a common token still blocks the tokens of all its commands.
3. An outcome that a lost range has not stored keeps the anchor from evicting, until the range refuses writes at 131,072 transactions. The anchor should retain that outcome apart from its watermark.
4. The outcome reaches the anchor twice, in `Accept` and in `StoreOutcome`. The budget of a batch ignores the added round trip.
5. A forced anchor, and an outcome of many megabytes, have no test of their own. The simulator has no planted bug for anchors, and `verify` no drop with an outage.
6. No campaign seed reaches an anchor under the chosen rule, so a campaign of 1,000 seeds would fail for four events that never occur. Its workload needs a drop.
   The first option passed 200 seeds with 418 anchored outcomes. Planted-bug patches, `CHANGELOG.md` and `docs/known-issues.md` are not updated.
7. Not started: K17 for each range, the vote of K2, a disk reserve for K7 and U50, K18, K19, U8, K25, U18 and W66. `RestartHandshake` already stores a notice for each range,
   unlike what [K17's entry](bugs/K17-reboot-waits-for-dead-replica.md) says. `Acceptor.onRecover` does not wait for the handshake, and would have to on an unproven range.
