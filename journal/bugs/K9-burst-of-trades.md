# K9: a burst of trades on six nodes does not drain

**Found by** the developers (models). Two parts of their fix were removed, because `allWritesSucceedAfterALargeBurst` then got an `UNAVAILABLE`.
Separate batch queues ([K16](K16-saturated-cpus.md)) gave the same error.

**Cause of the `UNAVAILABLE`.** A trace of each failed request showed that it was held 0.1 s into the burst, when the timeouts had not yet adapted and a majority
was suspected, and was next examined 1.8 to 2.4 s later. Every pong cancelled the poll of `AdmissionController` and scheduled it 1 µs later, which is in the next iteration.
On a saturated loop each iteration has a pong, so the poll never ran, and the request expired with its old reason. A wrong guess: that `CommandQueue` mislabels a queue timeout.
It produced none of these errors. A real clock advances within an iteration, so real nodes probably met this rarely.

**Fix.** A pong defers the poll to the end of the same iteration, and leaves the timer alone. **Cost.** None measured.

Failed writes of 4,000 on 1,000 tokens, 3,000 of them at once, with 150 µs for each task instead of the test's 100. Three seeds, simulated without checkpoints, and before [K4](K4-recover-range-limits.md)'s change:

| Variant | Failed | `UNAVAILABLE` among all |
|---|---|---|
| Before | 68, 69, 74 | 110 |
| With the two removed parts | 110, 74, 67 | 82 |
| With separate batch queues | 78, 81, 80 | 162 |
| With the fix | 16, 13, 32 | 0 |
| With the fix and separate batch queues (chosen) | 49, 26, 34 | 0 |

**Test.** `HeldRequestScenarioTest`.

## The burst on real nodes

Its commands started at once, conflicted, and became large batches, which are half as fast as single commands here. The window of [K21](K21-errors-under-heavy-load.md) keeps them single.
Six nodes of one loop on 4 CPUs, with 4,500 trades a second among 1,000 players, from `bench --direct`, which was stopped for 1.3 s:

| Build | Errors in each run | Batched commands |
|---|---|---|
| No window | 14,064 | 33,993 |
| With the window; two of the runs also had variants that were not kept | 0, 0, 0 | 135 to 257 |

With the window, the p99 was normal within 2 s of the generator's return.

Later builds failed that burst again, on a busier machine. Its waits marked tokens as contended, by a rule of [K16](K16-saturated-cpus.md), and eight blocked commands in each of six coordinators allow long chains. That is inferred
from the variants, not traced. Each row is three bursts on one cluster, the first of them soon after its start:

| Build | Errors |
|---|---|
| Before | 8,430, 1,719, 317 |
| With the early batches of K16 | 41,224, 0, 14,767 |
| And both rules of K16 are off for one request timeout after a backlog of 32 | 58,202, 1,428, 0 |
| And four blocked commands stop further ones, not eight (chosen) | 0, 0, 0 |
| The same at `1b9ce2c0`, with [U33](U33-slow-replica-set-fills-the-window.md)'s further queues | 65,423, 1,718, 0 |

**So the burst does not drain reliably**, and these runs do not separate the variants from the noise. The three worst runs were failing from their first measured second, and the last of them served almost nothing for 15 s.

A later comparison ran three builds at once, and rotated them over three sets of cores. The builds do not differ, and the first burst on a cluster collapsed every time:

| Build | First bursts | Second | Third |
|---|---|---|---|
| `2db6b131` | 61,958, 66,842, 47,893 | 6,150, 3,531, 11,418 | 27,359, 9,673, 0 |
| `2b475d73` | 61,798, 59,108, 51,201 | 487, 5,401, 9,842 | 45,284, 569, 287 |
| That, without early batches | 63,025, 57,464, 55,132 | 14,344, 27,104, 46,004 | 0, 0, 0 |

`allWritesSucceedAfterALargeBurst` had failed on 2 of the seeds 1 to 100. At about `632c8918` it passes on all of them, with 300 and with 1,000 tokens. At `1b9ce2c0`, 176 of those 200 cases were run, and passed. Its margin is small: that burst takes about 1.8 s, and requests may wait for 2 s.

**Test.** `CommandWindowScenarioTest.fourConflictsCloseTheWindow` and `SlowClusterScenarioTest.waitShorterThanATimeoutMarksNothingAfterABurst`.
**Cost.** With conflicts, a loop has about 30% fewer single commands in flight, which lowers its rate on long links. A tester (a model) measured about 35% fewer contended transfers through one overloaded coordinator, on disks with a delay of 20 ms; that was not bisected.

## Still open

A burst far beyond capacity fails later writes for longer than a request timeout: `SaturationScenarioTest.burstOnSixNodesDrainsWithinOneRequestTimeout` is expected to fail. Of its 50 writes, 29 and 27 fail on two seeds, and 4 and 4 with a window of 2.

On the same six nodes, 6,000 clients of 900 players still end in large batches, with 83 to 8,336 errors in 4 s. One queue, larger batches and no deferred votes gave 0 to 6,822, which decides nothing.
