# K16: restarts and ring changes fail requests on saturated CPUs

**Found by** the developers (models), as a regression from 0.4.0: `bin/rondo verify --scenario ring,resize,rejoin,all-down --seed 2` on 3 cores.

**Diagnosis.** In one `resize` of 0.5.0, 4,040 first attempts had an error. The largest groups were requests over several partitions: 949 `contention`, 825 timeouts and 564 `replicas_busy`.
Three quarters of the errors came in 15 s near the end of the join of three nodes, when even requests on one row had a median of up to 0.9 s. Release 0.4.0 fails in the same phase.

A patched build switched suspects every 4 or 5 s under the load of `verify`, on five nodes and 3 cores. Cells are each turn's median latency of requests over several partitions, in ms.
Other work kept the machine's remaining cores busy, and its speed varied by more than a factor of two.

| Variant | First run | Second run | Third run |
|---|---|---|---|
| Unchanged | 1,476 (cold), 328 | 353, 374, 329, 410 | 91, 102, 283, 132, 105 |
| Default time slice and timer slack | 204, 170 | 271, 181, 234, 136 | |
| A batch queue for each connected group of tokens | 175, 217 | 256, 272, 400, 267 | 73, 67, 161, 141, 154 |
| Both | | 194, 239, 247, 282 | 53, 159, 67, 115, 49 |
| Both, but with the short timer slack (chosen) | | | 69, 106, 93, 137, 62 |
| A thread writes the journal | 458, 436 | | |
| Iterations are 3 ms apart | 355, 266 | | |

**Two causes.** (1) A loop had one queue for all contended commands, so its batches merged the chains of unrelated partitions, and a slow batch held back all others.
(2) The loops asked for time slices of 300 µs, which on a saturated CPU presumably only adds preemptions.

**Partial fix.** Both optimizations are undone. `BatchQueues` keeps unconnected tokens in separate queues, up to eight, and the loops use the default time slice.

**Cost.** The short slice had [lowered the p99](../around-the-engine.md#the-tail) from 6.1 to 4.9 ms at 60,000 ops/s. Neither that nor the peak rate of contended trades was measured again.
In a simulated [burst beyond capacity](K9-burst-of-trades.md), separate queues refuse a few more writes.

**Test.** `BatchQueueScenarioTest.slowBatchDoesNotDelayCommandsOnUnconnectedTokens`. The time slice has none.

## Second attempt

Counts by reason showed that seven in ten failures of a `resize` were `contention` of requests over several partitions, in the seconds in which the cold joiners got their first clients.

| Cause | Fix |
|---|---|
| A command waited one cycle of the chain for each replica set in its queue. | [Mixed batches](K4-recover-range-limits.md) |
| A wait counted as contention only above one timeout, which a slow cluster inflates. | 50 ms suffice while few tokens are claimed. |
| Deferred votes put each commit into the chain. | No deferral behind a chain that advances. |
| Replicas relayed decisions past a mere queue. | A silence is reported after four timeouts. |
| Windows shrank to 8 requests on seven nodes. | A lower bound that follows from the cluster's size. |
| Requests timed out up to a tenth early. | A hundredth. |

Not kept: a second transaction for commands that have waited for 500 ms, together with longer timeouts for all peers. `resize` then left 88 and 382 unserved.

**Test.** `SlowClusterScenarioTest` and `RequestWindowTest`. **Cost.** More transactions can commit behind a [stuck one](K11-stuck-transaction.md) within its first timeout.

## Third attempt

Six warm nodes carry 130% of this load with a mean latency below 100 ms, so the failures are those of cold nodes (K20). They came in the 2 to 4 s after the joiners got their first clients.
A joiner's loops then spent half of their time interpreting and linking code. A cold cluster's loops took a quarter more processor time than in 0.4.0, with a flat profile.

| Cause | Fix |
|---|---|
| The scrub, at the 100 ms of `verify`, took a seventh of the processor time. | `ScrubPacer` skips up to nine intervals in ten while a loop stalls. |
| A node that had not yet seen a group's contention started single commands, which lengthened the chain. | Under a light load on slow replicas, commands take a batch queue from the start. In the simulator, 22 and 24 failures of 400 became none. |

Single runs of `resize`, on a machine whose speed varied by more than the variants:

| Variant | Unserved | Highest p90 of 2 s over several partitions, ms |
|---|---|---|
| 0.4.0; two runs were profiled, and one has no p90 | 0 in all five | 724, 711, 945, 694 |
| With `ScrubPacer` alone; three runs were profiled or traced | 166, 22, 65, 0, 1, 39, 14 | 1,808, 1,438, 1,570, 907, 1,046, 1,429, 1,093 |
| Batching every command on slow replicas. Not kept: commands without conflicts would wait for each other. | 0, 0, 0, 0 | 424, 757, 350, 861 |
| Batching at the first conflict | 0 | 865 |
| That, or an unused queue (chosen) | 0, 6, 1 | 755, 1,157, 919 |
| [A warm-up on four engines in memory](../patches/engine-warm-up.patch). Not kept: each start took 1 to 1.6 s more processor time. | 0, 0 | 827, 736 |

Switching off deferred votes, the separation of replica sets, most pings or the pacing of iterations made no difference beyond the noise.

**Test.** `ScrubPacerTest`, which does not cover its use in `EngineGroup`, and `SlowClusterScenarioTest.tradesWithinNewGroupsOfTokensAllSucceed`.
**Cost.** On a loop that is always short of processor time, a scrub pass takes ten times as long. Batches form sooner, and a [stuck one](K11-stuck-transaction.md) blocks all its tokens.

## Still open

Unserved requests in every alternation, with seed 2 on 3 cores of a busy machine. Bold runs failed `AVAILABILITY`. **They do not show parity with 0.4.0.**

| Build | `ring` | `resize` | `rejoin` | `all-down` |
|---|---|---|---|---|
| `792dea5d` | 0, 1, 1 | 2, 277, 7 | 0, 0, 0 | 0, 0, 8 |
| 0.4.0, in turn on the same cores | 0, 0, 0 | 0, 1, 61 | 0, 0, 0 | 0, 0, 0 |
| About `75af8f94` | **207**, **1,583**, **956** | 71, **671**, 265 | 0, 0, **76** | 0, 0, 0 |
| 0.4.0, at the same time on other cores | 21, 0, 1 | 0, 0, 44 | 0, 7, 0 | 0, 4, 0 |
| With `ScrubPacer`; then 0.4.0 | 34; 40 | 166; 0 | 3; 0 | 0; 0 |
| About `632c8918` | 0, 0, 6 | 0, 86, 0 | 0, 0, 0 | 0, 0, 0 |
| 0.4.0, in turn on the same cores | 1, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| `2a346094` | 0, 0, 0 | 1, 0, 4 | 0, 0, 0 | 0, 0, 0 |
| 0.4.0, in turn on the same cores | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| `5d6eb438` with the fix of [K21](K21-errors-under-heavy-load.md)'s repeated reads | 7, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| 0.4.0, in turn on the same cores | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |

[By reason](../scripts/count-unserved.py), those last 12 were 7 `contention`, 3 `WriteTimeout`, a timeout of the driver and a `partition_blocked`. All had several partitions, and came during a join.
In one more pair of `resize`, with none unserved, each thread's processor time was sampled. The loops took 37.5 s against 33.2 in 0.4.0, and the compilers 12.2 against 10.3, while the journal and the row store took less.
Both builds saturated the 3 cores in the last 10 s of the join. That showed no single cause, so admission control was not changed again.

A chain still has a transaction of each node, and each takes two messages. A cold node delays every chain that it coordinates. `SlowClusterScenarioTest` has a test for each, which is expected to fail.
Left to try: the warm-up for joiners alone, and merging the queues of a group at once instead of token by token.

## In 0.7.0

On 3 cores that nothing else used, the four scenarios passed three of three runs with no request unserved, after [the window for conflicts](../conflict-window.md). One run at `9fa440ff`, before it, had none either.
The tests that are expected to fail still do.
