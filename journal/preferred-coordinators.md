# Preferred coordinators, and timeouts under saturation

**Neither prototype is in the product.** Replica credits, byte budgets and the warm-up of joiners were not started.

## Problem

Each coordinator batches its own contended commands, so a chain has a transaction of every node (K9, K10, K16). Under saturation, recoveries and hedged reads add load (K21, K24).

## One queue for a contended token

[The patch](patches/preferred-coordinator.patch) applies to `b3b13567`. It removes the modes of `ConflictScheduler`, `BatchQueues`, `ConnectedTokens` and `ContentionGroups`.

- A token is contended for 500 ms once an engine has four multi-token commands on it, or a transaction has waited for four times its commit.
- Contended tokens of one command form a group. Its commands go to one prompt voter of the group's lowest token, whose results return its own hints.
- A forwarded command is bound to one incarnation of the receiver, which recognizes repetitions by sequence. If that node fails, the sender coordinates the commands with a request ID itself. Others time out.
- Single-token commands are never forwarded, because replicas execute their chain without messages.

Not built: granting turns to coordinators. That needs no deduplication, but the chain keeps one link for each node.

Trades a second from [`trade-contention`](scripts/trade-contention), with errors in brackets. Three nodes of one loop, 1 ms apart, shared 4 CPUs with the generator.
Each cell is one run of 4 s, and the columns ran an hour apart on a shared machine. The first row has little contention, so it shows the noise.

| Players, clients | `428e92d9` | Patch |
|---|---|---|
| 10,000, 200 | 7,497 | 9,812 |
| 900, 300 | 5,122 | 7,701 |
| 900, 6,000 | 6,050 (879) | 11,009 (837) |
| 20, 300 | 13,119 | 25,589 |
| 200, 3,000 | 11,905 | 13,687 |
| 20,000 Zipf, 3,000 | 12,677 | **7,378 (92)** |

Successes, and recoveries in brackets, of consecutive bursts among 200 players. Twelve cold nodes shared the same 4 CPUs; one run each.

| Burst | `428e92d9` | Patch | Variants A and B below |
|---|---|---|---|
| 400 | 124 (49) | 337 (9) | 233 (18) |
| 2,000 | 206 (104) | 164 (95) | 251 (49) |
| 2,000 | 344 (136) | 462 (98) | 273 (67) |

With the patch, 14 of 513 scenario tests fail, and no expected failure passes. Many appear to assume the old modes or a certain coordinator, but none was diagnosed. Two may be real defects:
`LossScenarioTest.requestOfHealthyRangeIsNotDroppedWithOthersOnItsToken` reads another last writer, which is either a new order or a lost write, and
`MixedBatchScenarioTest.healthyCommandIsRetriedIfTheOtherRangeFailsBeforeTheVote` times out. No campaign or `verify` ran.

## Timeouts that allow for the queue delay

[The variants and their runner](patches/queue-delay-variants.patch) apply to `b2c05d51`. The table has the failed requests of each bug's scenario test over three seeds, counted in the assertion's message.
K24 includes both clock offsets. Each row includes those above it.

| Variant | K9 | K10 | K20 | K21 | K24 |
|---|---|---|---|---|---|
| None | 27–28 | 47–50 | 161–163 | 51–64 | 47–77 |
| A: a recovery also waits for four times `QueueDelay` | 20–23 | 45–49 | 165–171 | 47–63 | 47–77 |
| B: so does a hedged read | 20–23 | 45–49 | 165–171 | 11–25 | 17–48 |
| C: a request to an idle peer with a recent sample sends no ping | 20–22 | 49–50 | 165–174 | 6–8 | 18–38 |

So hedged reads cause about half of K24's simulated failures, and most of K21's. That is not shown for real nodes. The cost to failover latency was not measured.

With A, B and C together, five of 513 scenario tests fail: `forwardedReadAcceptsALateAnswer`, `largeBacklogDrainsInFewRoundTripsOfSlowPeers`, `duplicatedLatePongsDoNotMultiplyPings`,
`thirdReplicaRelaysOutcomesAcrossABrokenLink` and `tradesWithinNewGroupsOfTokensAllSucceed`. That suite did not run without C.

## What remains

1. Land A and B without their switches: add regression tests, run all scenarios and a campaign, and measure the p99 after a kill. Recoveries still occur with A.
2. Rebase the forwarder on the fix of K11, and diagnose its 14 failures, the two above first. Prefer batches whose commands all name one token.
3. Find the loss with Zipf. A guess: one queue has two batches of 67 commands in flight, where each node had two. Try a budget of three round trips.
4. Give the forwarder tests of duplication, loss and restart, and run it in `verify`. A draining node must refuse forwarded commands and finish the accepted ones.
   `WriteCommand.reportCostTo` gets no cost for a forwarded command. Sessions of removed nodes are never freed. Check the delayed start against the bounds of the write history.
5. Credits. A burst starts before any hint exists, so forwarding alone cannot bound it. An untested plan: a replica divides its measured service rate times a target delay among its active coordinators,
   and sends that with each pong. It would replace `Backoff`, the halving in `RequestWindow`, and `CommandWindow`.
6. Small credits for cold nodes, the rest of K24, and byte budgets in place of `LargeRows`, `LargeRowTokens` and `CostPredictor`.
7. Measure three times the peak on 3 and 24 nodes, `verify --scenario ring,resize,rejoin,all-down --seed 2` on 3 cores, and the join of 30 nodes to 300.
