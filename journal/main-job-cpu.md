# The main job's CPU time and tail, a last pass

## Problem

The main job peaked at 0.73 of 0.5.0, and its CAS p99 at 190,000 ops/s was 14 ms. **Both goals, 0.85 and 10 ms, are still missed.** A model did this work.

## The difference from 0.5.0

One profile of each, on three nodes of one core, on a busy machine, with `bench --direct --players 25000 --concurrency 1500`. They cost 27 and 41 µs an operation, of which the profiler took about 1.

| Part, µs an operation | 0.5.0 | `9fa440ff` |
|---|---|---|
| Writing rows on three replicas | 2.3 | 3.7 |
| Executing commands, with the check against the history | 1.2 | 2.4 |
| Starting a request, with its fingerprint and the coordinator's tables | 1.4 | 3.1 |
| Building and sending the result | 2.0 | 3.5 |
| The journal's writes, now on a thread | 0.6 | 1.6 |
| Flushes | 0.4 | 1.2 |
| The JIT compilers, which had not finished after 45 s | 0.7 | 2.0 |
| Credits and preferred coordinators, in their own classes | | under 0.1 |

No method of ours has 1.5%. Copies of arrays have 6%, interface calls 4%, and hash and tree maps 5%. The largest allocation, 0.8 of 7.8 KB, is the copy of rows out of the cache for single keys, mostly tails of histories.

## Changes

Shares are of the event loops' samples, in one profile before and one after all changes. Untouched parts rose by about 4% of their share.

| Change | Part | Before | After | Kept |
|---|---|---|---|---|
| The keys of a token share one lookup in the cache; values are resized in place; keys are compared by words | `RowCache` | 10.9% | 9.6% | yes |
| An outcome's writes are always an `ArrayList` | The row store's loops over them | 1.1% | 0.5% | yes |
| That, and four receiver classes in the compiler's profiles | Interface calls | 5.3% | 3.3% | yes |
| Pooled objects are replaced after 256 uses, so that G1 needs no fence for stores into them | Their classes | 8.4% | 7.0% | yes |
| Prefetched rows in arrays | `Prefetch` | 0.8% | 0.7% | yes |
| The journal's buffers are swapped instead of copied | | | not measured | yes |
| [Arrays for the workspace's maps](patches/array-workspace.patch) | `BatchWorkspace` | 1.3% | 1.3% | no |
| Fewer readings of the clock (`93b58ffb`) | Timeouts and the clock | 3.5% | 2.1% | no |

The last change failed three scenarios with slow nodes, also with the old limit of 32 calls for one reading. The cause was not established. `CachedClock` counts calls, so code that makes fewer sees an older time.

On a quiet machine, with three nodes of 4 cores, 1 ms between zones and the stock driver, the runs were in this order:

| | Without the kept changes | With | With | Without |
|---|---|---|---|---|
| Peak, thousand ops/s | 309 | 325 | 293 | 286 |
| CPU, µs an operation | 37.8 | 35.9 | 40.0 | 40.9 |

Adjacent runs differ by 5 and 2%, and equal builds by up to 11%. **So the gain is not established there.**

## Scheduling and conflicts

One such cluster switched variants every 400 ms ([patch](patches/variants-of-scheduling.patch), against `1c1d07e1`). Latencies are of CAS, in ms, as trimmed means over 31 intervals, which hides stalls. The peak has 14 intervals, and about 3% of noise.

| Variant | Relative peak | At 190,000 ops/s: CPU µs | p50 | p99 |
|---|---|---|---|---|
| Unchanged | 99 | 56.0 | 5.1 | 13.5 |
| One transaction in flight, and no execution on replicas, always | 99 | 54.7 | 5.0 | 13.2 |
| A: the same from twice the minimal round trip, instead of three times | 98 | 55.6 | 5.0 | 13.1 |
| A, and commits 1 ms apart | 100 | 53.6 | 5.7 | 14.3 |
| A, and witnesses are always asked early | 99 | 55.5 | 5.1 | 13.4 |
| A bound: A, and losers ask no witness | 100 | 55.5 | 5.0 | 12.6 |
| B: A, and a time slice of 100 µs for the journal's thread | 100 | 55.9 | 4.9 | 12.8 |
| B, and one of 1 ms for the loops | 103 | 56.1 | 4.9 | 12.6 |
| B, and other loops are woken right after the sockets are read | 102 | 55.8 | 4.9 | 13.1 |
| B, and iterations 150 µs apart instead of 300 | 96 | 60.5 | 4.1 | 12.3 |
| B, and the last two | 102 | 60.2 | 4.1 | 11.8 |

None was kept. Only the shorter spacing is clearly beyond the noise. It costs 8% more CPU time, also at 60,000 ops/s, and leaves compactions less. It needs a run of ten minutes.

## Two clusters side by side

An earlier series ran two clusters at once, with `--direct` ([patch](patches/variants-side-by-side.patch), against `fedca6db`). The second was always a fifth slower, presumably because one of its CPUs served the disk's interrupt. The first had:

| Option | Peak, thousand ops/s | CAS p99 at 190,000 |
|---|---|---|
| Default | 279; 282 | 24; 21 |
| Three loops on four cores | 228 | 40 |
| The parallel collector | 291 | 30 |
| Four receiver classes | 289 | 22 |

Over both clusters, commits 1 ms apart raised the peak by 5% and lowered the p99 from 43 to 23, while iterations 150 µs apart raised it to 55. **Spaced commits are the next thing to try on nodes that serve their disk's interrupts.**
Two transactions in flight with execution on every replica, even during queueing, lost 8%.

By [`thread-times`](scripts/thread-times), at 190,000 ops/s the loops ran on 9.4 of 12 cores, 1.4 of them in the kernel, and waited for a CPU for another 1.0. The journal's thread waited as long as it ran.

## Not built, or dropped

- **No `Commit` message during queueing**, if a single-token transaction commits at its proposed timestamp. It saved about 1.5% of the CPU time on the busy machine. But two transactions in one microsecond would wait for each other until a timeout.
- **A history with three levels, or with a tail that is partitioned by fingerprint.** On paper, the first saves a seventh of the journal and costs a third lookup, and the second saves no written bytes.
- **Tails of histories shared on the heap.** That would save about 1% of the CPU time, and lengthen the collector's pauses.

## Stalls

In two minutes at 40,000 ops/s on nodes of one core, seven seconds had a p99 of 70 to 200 ms. In that run, the compiler repeatedly took 30 to 40% of a node's core for 100 to 300 ms, after deoptimizations. The two were not matched one by one.
It is the only background work outside [the budget](background-budget.md). A lower priority cannot be undone without privileges, and was not tried.
