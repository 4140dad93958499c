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

## Still open

Unserved requests in every run of `verify`, with seed 2 on 3 cores, in order. `ring` was not run. The spread within one version is as large as that between versions,
so these runs only suggest a gain over 0.5.0, and **do not show parity with 0.4.0**.

| Build | Scenario | Unserved, of requests | `AVAILABILITY` |
|---|---|---|---|
| Before the fix | `resize`, which had only one of its two faults | 110 of 13,594 | passed |
| 0.4.0 | `resize` | 1,290 of 51,717 | failed |
| 0.5.0, while a compiler briefly shared its cores | `resize` | 3,271 of 54,296 | failed |
| Default slice and slack | `resize` | 1,838 of 38,660 | failed |
| That, and an unbounded number of queues | `resize` | 704 of 42,090 | failed |
| That, and iterations 3 ms apart | `resize` | 836 of 44,383 | failed |
| The fix, before those of K4 and K9 | `resize` | 2,332 of 53,180 | failed |
| **The fix** | `resize` | 1,063 of 49,113 | failed |
| The fix, without K4's rule for batches | `resize` | 614 of 42,721 | failed |
| **The fix** | `rejoin`; `all-down` | 6 of 22,979; 0 | passed |
| 0.4.0 | `rejoin`; `all-down` | 0; 0 | passed |
| 0.4.0 | `resize` | 8 of 35,087 | passed |
| **The fix** | `resize` | 904 of 38,316 | failed |

Not examined: deferred votes, the low-priority scheduler, the scrub, which `verify` runs every 100 ms and which covers all rows since 0.5.0, and why `replicas_busy` appears at 700 requests a second.
A profile of the loops had no method of Rondo above 0.5%. No commits were bisected; that needs an idle machine.

What remains has no test, and neither has K20 (cold nodes). In the simulator, slow CPUs fail contended writes but serve uncontended ones only in a narrow band of speeds, where the seed decides.
