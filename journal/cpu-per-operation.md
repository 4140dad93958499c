# The CPU time of an operation: overlapping the misses

## Problem

The main job's peak was 0.75 of release 0.5.0's. **These changes raise it by about 5%, so the goal of passing 0.5.0 is missed.** A model did this work. No stored format and no rule of the check for copies changed.

The profile is flat, and its largest part, the row store with 17.7%, mostly waits for memory. By [`miss-cost.c`](scripts/miss-cost.c), a random load from 1 GiB takes 150 to 200 ns on the guests used here, both Intel Xeon and AMD EPYC.
With 8 independent loads in one loop, each takes 30 to 55 ns. An operation of 44 µs thus pays for about 250 misses on three replicas together, or for four times as many that overlap.

## Each change

These are shares of one node's samples (async-profiler, 17 s), from one profile before and one after. The load was `bin/benchmark --cores 2 --players 50000 --concurrency 2048 --rtt-ms 1 --bench-option --direct load`
on a busy Xeon, where an operation cost from 34 to 64 µs at different times. Untouched parts moved by up to a tenth of their share.

| Change | Part | Before | After |
|---|---|---|---|
| Writes enter the write buffer 48 at a time, and search their trees level by level | `WriteBuffers.addChange` | 6.0% | 3.9% |
| A new key takes one descent instead of three | That; its insertions in a drop | 3.9%; 2.4% | 3.6%; 1.8% |
| A flush loads the trees of 16 tokens ahead | `Flush.runSlice` | 3.5% | 2.4% |
| The engine's prefetcher loads the row cache's index and directories | The cache's reads, writes and prefetches | 8.2% | 7.6% |
| It runs for 32 messages just before their handlers, instead of when the sockets are read | Lookups of blocks, tokens and ranges, with the prefetches | 4.8% | 4.0% |
| The tails of the 256 busiest histories of a loop are shared on the heap | Bytes allocated in copying cached values | 19% | 15% |
| An execution's rows are in a hash table, until a command needs their order | `Evaluation.runCommands`, with the previous change | 6.4% | 5.3% |
| | A batch of purchases, with its outcome | 8.0% | 6.9% |
| The journal forces a flush after 128 MiB for each loop, instead of 64 | Flushed rows for an operation, **computed** from the key distribution | 0.21 | 0.16 |

The last change also halves the number of compactions of level 0. No profile shows its gain: 17 s hold two flushes and no compaction, and the flush's share was 2.9 and 3.3% after it.
It costs up to 64 MiB of disk for each loop, and by [earlier figures](write-buffer.md#the-shape-of-the-levels) about 0.3 s of a replay. Loops in place of streams in the path of a write were not measured alone.

## All together

[`alternate_clusters.py`](scripts/alternate_clusters.py) kept three clusters on the same 12 CPUs of an otherwise idle EPYC, and gave them turns of 1 s:
`--cores 4 --warm-up 33 --rounds 9 --turn-seconds 1 --turns-per-sample 2 --bench-options "--players 100000 --concurrency 4096"`, with the stock driver and 1 ms between zones.
Semicolons separate three runs. The host withheld at most 1.3% of the CPU time, and no request failed.

| | `d27840c7` without these changes | `d27840c7` | 0.5.0 |
|---|---|---|---|
| Peak relative to `d27840c7`, the median over the rounds | 0.94; 0.95; 0.99 | 1 | 1.28; 1.21; 1.25 |
| CPU time of the loops, µs an operation | 55.2; 50.3; 48.2 | 54.2; 46.6; 47.1 | 45.7; 42.3; 40.5 |
| Of all threads | 65.0; 58.4; 55.4 | 62.7; 54.5; 55.9 | 48.2; 45.7; 43.2 |

The rounds of one run have quartiles up to 7% either side, so the gain lies between 1 and 6%. Each turn starts with cold caches, so all rates are up to a quarter below those of a continuous load.

An earlier series of ordinary runs showed nothing: the host withheld up to 47% of the CPU time, and one commit peaked at 68,000 and at 259,000 ops/s.

## What failed

- [Two earlier attempts](write-buffer.md#changes-each-by-itself) at prefetching had gained nothing. One of them loaded only the root of each tree. The first version here prefetched for a whole iteration,
  which at the peak has hundreds of messages. Lookups of cached blocks kept half of their cost, presumably because the lines had been evicted again.
- Sharing the tails first cost as much as it saved, since every write compared its key with the shared one, which missed the cache. It now compares the lengths.
- Sorting a batch's writes for each token, instead of keeping them in a tree, moved their first misses into `createOutcome`, which rose from 1.3 to 1.8% of a drop.

## What stands in the way

| Part of the last profile | Share | Why it stays |
|---|---|---|
| The row store, with flushes | 15% | Half of the written rows are heads of histories. Each replica puts a write into a cache and a buffer. A buffer that only appends would save an estimated 2%, but needs twice the memory, and an index that readers build. |
| The engine, with its helpers for bytes and keys | 42% | No method exceeds about 1%. |
| CQL | 16%, of which the histories and the coordinator's tables have 4.5% | The same. |
| Sockets, loops and the journal | 22% | See [event loops](event-loops.md). |

Removing the code of the histories, their half of the row store and a quarter of the journal would save an estimated 13%, so even a free check would hardly reach 0.5.0.
What remains of that could only go with [the check in the vote](write-histories.md#in-the-vote-or-in-the-execution), which was not built.

Allocation fell only from 8.3 to about 7.9 KB an operation. In a microbenchmark 700 bytes cost at most 150 ns, so all of it is under 4% of an operation.
Smaller items that were measured and left: the JNI calls of a flush (0.3%), the samples of garbage (0.7%), the search of `DeltaCodec` (0.4%), and readings of the clock (1.2%).

## The tail

The CAS p99 of ten minutes at 200,000 ops/s was **not measured**, and nothing suggests that it has reached 10 ms. In the disturbed series, at that rate, the nodes used 10 to 11 of their 12 cores.
A young collection came every 4 to 6 s, and took 6 to 7 ms in the quietest run and up to 22 ms in the others. The comparison above precedes [the sharing of threads among loops](event-loops.md).
