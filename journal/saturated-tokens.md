# Hot tokens in a saturated cluster

## Problem

The main job's peak was 0.6 to 0.7 of release 0.5.0's, and its profile is flat. Separate runs of one build cost 28 to 60 µs an operation on a shared machine, so they could not rank ideas.

## Method

One warm cluster switched between variants every 200 ms, by the wall clock, and counted its finished requests in each interval. Each count was divided by the median of its neighbours, and the figures are
trimmed means of those ratios. Their standard error is 1.5 to 2.5% after a minute. [The patch](patches/alternating-variants.patch) has the switch and its analysis.
This understates any cost that arises later, such as a flush.

The cluster had three nodes of one core, 1,024 ranges and 1 ms between zones. The load was `bench --direct --players 25000 --concurrency 1500`. Two clusters on the same CPUs were tried first, and were still compiling after a minute.

## Results

| Variant | Peak | Kept |
|---|---|---|
| One transaction in flight for each token, unless 32 commands wait | +5.6%; +8.5% without that exception | yes |
| Replicas await the coordinator's outcome | +3.1%; +6.3% on top of the first | yes |
| Both, from a round trip of twice its minimum; of three times | +12%; +9% | the second |
| A pause after a transaction that has waited for dependencies | +3.2% | no: it delays the slowest requests |
| [Execution during the vote](patches/early-execution.patch), while the rows are in the processor's cache | +0.8%; +1.5% | no |
| One merged read in flight for each token | -1.4% | no |
| Prefetching the row cache's block and the write buffer's tree for a batch of messages, in two depths | +0.7%; -0.2% | no |
| Awaiting the third vote in place of a commit record | -10% | no |
| No early witness queries | +1.9% | no |
| A bound: no tail in the history | +7.1%; +2.5% after the first two rows | |
| A bound: no history | +30%; +28% | |

A transaction that meets another costs a `Commit`, a prefetch, a wait and up to two more executions. So whatever shortens or removes conflicts gains, and the wait for the third vote lost because it lengthens them.
Both kept rules cost latency when there is CPU time to spare, so they apply only while the round trip to the nearest replica is over three times its minimum, and over 3 ms.
With twice the minimum, 300 threads on 100 locks were 5% (±4) slower.

## Witness queries in the engines' frames

On those nodes, a query took a hop to the control thread on both sides, its own packets, and a wake-up of the timer thread. The two threads had 17% of all samples, and the wake-ups another 2.5%.
A query now travels in the frames of its token's event loop, and those threads have under 1%. The membership's path, with its retries and relays, runs only if that attempt fails.

## Smaller changes

A head's zero padding is no longer sent or journaled, a waiver takes 2 or 3 bytes in place of 7, and the command inside a checked write has no array of its own. Their CPU time was not measured alone.

## What remains

**The goals were missed.** On a quiet machine, with nodes of four cores and the stock driver, commit `7a6d9eb0` reached 0.73 of 0.5.0's peak (40 against 29 µs), 0.57 of its drop by claim, and 0.49 of its drop by read and CAS.
Those are medians of three alternating runs, and the commit holds many other changes. Before the two rules, a run with 9 to 44% of stolen CPU time gave 0.71, and an earlier quiet one 0.60. So their gain on such nodes is not established.

Switching the history off raised the small cluster's drops by only 26 and 32%, so **it does not explain their whole gap**. A drop is bound by the hot token's event loop, where the history nearly doubles
the time of an execution. A profile of one node with three loops showed no contended lock. The next step is to profile that loop alone, on four cores, against 0.5.0.

Without the history, a single node of three cores costs what 0.5.0 does, within 3% by its profile. The history's 18 to 22% of the CPU time divide as follows, by the difference of two profiles:

| Part | Share of all CPU time |
|---|---|
| The check, and its rows in the workspace | 3.5% |
| Flushing twice as many bytes | 2.8% |
| Its rows in three row caches and write buffers | 2.5% |
| The coordinator's tables | 2.3% |
| Sockets, codec and checksums | 1.5% |
| Spread over code that it does not touch, probably as cache misses | 5% |

No function has more than 0.4%. Three redesigns were rejected on paper:

- Reading the tail only for a write that may be a copy needs a head of two chunks, which costs what it saves.
- Dropping acknowledged entries early makes safety depend on clocks for more tokens than today.
- One probe for all of an iteration's tokens could save part of the codec's 2.7%, and nothing else.

Repeated writes stay far from 0.5.0, which did not protect them. These are single runs of 4 s, with the Java driver and three nodes on four shared CPUs:

| 300 threads | Ratio | Cause |
|---|---|---|
| Flags, 100 rows | 0.44 | Equal writes are always in flight, so 84% are challenged and sent twice. |
| Toggling their own rows | 0.50 | A witness query precedes each write. |
| Locks, 100 rows | 0.52 | A quarter of the requests ask for the winner's response. |
| Heartbeats | 0.71 | The history. |
| Inserts with `now()`, 16 threads | 0.89 | |

A witness could announce acknowledged entries unasked, which would help only the second row. A plug-in avoids all three causes.
