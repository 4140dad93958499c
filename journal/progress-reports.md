# Reports of progress in place of timeouts

## Problem

A replica that waited for a transaction fetched it after one timeout, executed it after three and recovered it after seven, and called a token stuck after 100 ms. Load explains each of these delays, and each
remedy added load. At 300 nodes a drop caused 1,400 recoveries and 14,000 fetches a second without a fault.

## Design

The replica sends `ProposalQuery` to the coordinator's event loop. The answer follows the coordinator's earlier messages and its pending sync, so it also shows a lost decision and a frozen disk.

| Evidence | The replica |
|---|---|
| The coordinator is working, and the replica has all that it has sent | waits, and asks again with a backoff |
| The replica lacks what it has sent | fetches |
| It has ended the proposal | fetches, and takes over one timeout later |
| It has restarted, or its proposal's lifetime is over | takes over |
| It is silent for longer than queues explain, or is the only slow node | takes over. A batch gets 100 ms, or four times its coordinator's recent delay, up to 500 ms. |
| It lacks a majority, or waits for a stuck transaction | takes over after six timeouts, and refuses votes after 100 ms |

No rule of the protocol changes. A coordinator of 0.7.0 confirms nothing, and gets six timeouts.
Safety tests need races between a live coordinator and a recovery, so half of the campaigns' seeds lose all reports. Of 164 tests in 16 scenario classes, no test of safety lost its recoveries, once four blocked the reports.

## Each step

All figures are simulated, and one run unless stated. The *burst* is that of `SaturationScenarioTest` on 24 nodes, on eight seeds. *Late* failures are those of the trades that start over 3 s after it.

| Step | Burst: successes; late failures | Other gain |
|---|---|---|
| Before | 130; 0 | `load pause`: 583 trades/s, 723 fetches/s, 373 refused votes/s |
| Queries | 121; **10** | |
| No deferred votes or relays in a saturated cluster; expired trades are withdrawn | 140; 2.6 | 1,123 relays became 0 |
| A transaction over several tokens takes two credits | 191; 0 | `load pause`: 1,031 trades/s, 101 fetches/s, 70 refused votes/s. It still did not recover. |
| No slow path after a timeout that the majority has exceeded too | 192; 0.25 | `CreditScenarioTest`'s slow replicas: 284 writes in place of 206, on six seeds |
| A busy home keeps its batches and senders | | `PauseLoadTest`'s load with batches of 64: 417 trades/s, where it had fallen to 0. Alone: 34. |
| A batch's size follows the measured time of its proposal | | The same load without that cap: normal 6 s after the pause, with no failure. Without this step, 1 trade/s. |

**Refused votes had been shedding load.** Without them, twice as many trades committed and then timed out, because a vote returns its credit after less than half of the transaction's messages.

## Recovery from an overload

These include the work on anchored batches and homes. Real nodes ran once each, on a busy machine.

| Case | Result |
|---|---|
| [Two of six real nodes pause for 4 s](scripts/limits/collapse-after-pause), on four saturated CPUs | From 25 s later, 1,061 trades/s of 1,257, against 269 with waits of 24 s before. The backlog took about 15 s, so **the goal of 10 s is missed** there. The old build was already overloaded before its pause. |
| [Three times the peak on three real nodes](scripts/limits/surge-with-resends), with clients that resend; before the last three steps and the homes | About 95% of the peak succeeded. The run ended before the generator's backlog did. |
| The same in the simulator, with 6,000 clients and `cpu=100` | About 90% of the peak succeeded, and latency was normal 6 s after the surge. |
| All six simulated nodes are down for 3 s, at about 60% of the peak | Nearly normal 9 s after their start. Spare capacity limits that. |
| One of six simulated nodes crashes; pauses | The main job's p99 is 4.2 ms; 19 ms, as before. That of trades rose from 6.1 to 12.6 ms in the second of the crash. |

## What failed

| Attempt | Result |
|---|---|
| [Refuse a held request that cannot finish in time](patches/admission-variants.patch) | After a restart of all nodes, the cluster collapsed where it had recovered. A refusal is quick, so clients resend sooner, and refusals take the processor. Holding a request is the cheapest backpressure. |
| Credits that shrink faster, a lower target delay, no hold after a pause (same patch) | No gain. |
| A minimum credit of 2 | The same gain in the burst, but five other scenarios failed. |
| No deferred votes at all | Better in the burst, worse in a market of 500 players (3,076 against 4,226 trades/s), and stuck transactions spread. |
| [Halve the batches while the event loop is late](patches/batch-limit-by-lateness.patch) | A flood of small messages also makes it late. Batches then fell to 32, and `allWritesSucceedThroughManyCoordinators` failed. |
| Stuck as soon as the coordinator suspects a majority | On 36 noisy machines, 175 refused votes a second invalidated whole batches, probably for this reason. The evidence must now last 100 ms. |
| A pong as the proof that a request was lost | A ping passes one event loop of the peer, and the request may wait at another. Repetitions now wait for the queue delay too. |

## What remains

- Flow control did not get smaller. Ten thresholds and special cases went, five came, and the code grew by about 400 lines.
- A replica asks once for each token of a drop's batch: 10,000 queries a second reached the home on 36 machines. One query for a batch would do.
- A simulated overload with 40,000 resending clients on nodes 100 times slower than real ones spent all its time on refusals, and did not end. That run had no request intake, and was not repeated with so many clients.
- The watermark still passes a replica that only load has delayed for 1.5 s, which then copies the range.
- While the cluster is saturated, a failed coordinator blocks its tokens for up to 500 ms, and transactions can commit behind a stuck one.
