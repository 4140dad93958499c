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

**Causes.** (1) A loop had one queue for all contended commands, so its batches merged the chains of unrelated partitions, and a slow batch held back all others.
(2) The loops asked for time slices of 300 µs, which on a saturated CPU presumably only adds preemptions.

**Fix.** Both optimizations are undone. `BatchQueues` keeps unconnected tokens in separate queues, up to eight, and the loops use the default time slice.

**Cost.** The short slice had [lowered the p99](../around-the-engine.md#the-tail) from 6.1 to 4.9 ms at 60,000 ops/s. Neither that nor the peak rate of contended trades was measured again.
In a simulated [burst beyond capacity](K9-burst-of-trades.md), separate queues refuse a few more writes.

**Test.** `BatchQueueScenarioTest.slowBatchDoesNotDelayCommandsOnUnconnectedTokens`. The time slice has none.
