# The flat engine

## Problem

In 0.4.0 every transaction stayed in memory as five objects for one to three seconds after it was applied. Each lookup by ID or token was a cache
miss, barriers listed every transaction five times, and the collector marked them all. The [roofline](roofline.md) put the engine at about half of a node's time.

## Instrument

`EngineBenchmark` runs three engines on one thread in simulated time. Separate runs of one build gave 4.7 to 8.6 µs an operation on a shared machine.
`EngineComparison` therefore loads several builds into one process and alternates them every 50,000 operations: `bin/compare-engines CHECKOUT...`.

## Steps

CPU time relative to the first row, on two virtual machines, one run each. Counts are for one operation, summed over three engines, and include the
benchmark's own commands and rows.

| Step | Machine 1 | Machine 2 | Bytes allocated | Bytes sent | Bytes journaled |
|---|---|---|---|---|---|
| The structures of 0.4.0 | 1 | 1 | 3,430 | 631 | 822 |
| Encode through a plain array instead of `ByteBuf` | 0.97 | 0.93 | 3,440 | 631 | 822 |
| Applied transactions in `AppliedLog` and `FrontierTable` | 0.82 | 0.75 | 3,760 | 631 | 822 |
| Digests in barriers | 0.79 | 0.75 | 3,410 | 581 | 822 |
| Loops for the hot lists, a short vote record, bounds without a miss, a cached clock, peers in an array, the quorum path chosen after the iteration | 0.70 | 0.63 | 3,310 | 579 | 709 |
| `CachePrefetcher` | 0.65 | 0.57 | 3,310 | 579 | 709 |

The last two rows come from a second run, in which the fourth row was 0.80 and 0.79. The six small changes were not measured one by one. Sealed messages and the end
of re-entrant dispatch gave 0.83 and 0.74 there, so with six builds in one process a difference of 5% was within the noise.

The benchmark was later changed so that its proposals conflict. The table predates that. Timer buckets also came later, and were not measured alone.

With 1, 2, 3, 4 and 8 transactions of a token in flight, the simulated p99 of writes was 3,984, 3,320, 2,988, 2,988 and 2,988 µs. The limit stays 2.

## Rare failures

The campaigns of CI passed after every step. Larger ones then found these:

| Seeds | Failure | Change |
|---|---|---|
| 145,000 | A replayed deletion of damaged rows erased an ingested file | The file waits for that deletion's flush |
| | The scrub reported a false difference; barriers with digests never ended; barriers of a quiet range came too late | Fixed in `9fe18cb`; the first has no scenario |
| 250,000 | 7 seeds with a memory limit of 30 KB refused writes, because a range counted as stalled within less than one request timeout | The threshold also follows the retry timeout, which changes nothing under default settings. Following the request timeout broke the memory bound. |
| | 2 seeds had a vote below an acknowledged transaction | Such a transaction stays in memory, see below |

A replica that the watermark had passed evicted what it had accepted and not applied, and could then vote below it. We first judged that harmless, because every quorum also has a member of the complete majority,
and relaxed the checker in `d5419cb`. An independent review by a model refuted that: this member may have voted before it witnessed the transaction, and the two votes then commit a write below an applied one.
That schedule was derived, and `EvictionScenarioTest` runs it only up to the wrong vote. The checker is now stricter than before: it had forgotten such a transaction at the replica's next progress report.
The model checker evicts only at complete replicas, so it could not find this.

The first fix raised the fence above the evicted timestamps. A second review showed that later votes still omitted the transaction from their dependencies, because a merged frontier hides the watermark: a lost update.
The replica now keeps the entry. A third review found that a replay brought back every evicted vote of such a replica, so it journals those evictions. Without its two exemptions, the checker finds the
old eviction in 5 of 376 seeds. A copied outcome below the watermark had also left its entry undecided, which leaked it after a replay in 1 of 76,000 seeds. Release 0.4.0 evicts in the old way.

## Wrong guesses

- The profile showed 21% in the codec, but replacing `ByteBuf` gained 3 to 7%. The rest were cache misses and virtual calls on lists, which the profiler charged to the writer.
- A young generation of 8 MB, which keeps allocation in the cache, gained nothing over a large one (5.9 and 5.4 µs against 4.4 and 4.8). So the bytes allocated are not what costs,
  and messages stay immutable records instead of views of the frame.
- [One barrier for the ranges of a replica set](barrier-groups.md) was built and not kept. It saved 15% of the messages at a low rate, 1% at peak, and at most 5% of the engine's CPU time. A quiet range instead has a barrier every three seconds.

## Later steps

CPU time relative to the same build without the step, in four runs on two machines. [Outcomes as deltas](outcome-deltas.md) and [one barrier for many ranges](barrier-groups.md) have their own entries.

| Step | Runs | Verdict |
|---|---|---|
| The token's frontier is checked before the index of `AppliedLog` | 1.01; 0.95; 1.01; 0.98 | Kept: 60 bytes less allocation. |
| One slot holds a token's frontier and its pending transactions (`TokenTable`) | 1.01; 0.91; 0.97; 0.98 | Kept. The measured version had slots of 64 bytes, and the kept one has 40. |
| Probes are read in place, and replies are written straight to the output ([patch](patches/probes-in-place.patch)) | 0.97; 0.93; 0.92; 0.99 | Not kept. That is a third of all messages, and about 1.5% of a node's time, for a second copy of each rule and layout. |

The slot does not hold the location of the token's cached rows. The row cache outlives the slot by hours, and [prefetching its index](patches/row-prefetch.patch), which removes the same cache miss, gained nothing.
