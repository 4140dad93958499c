# A joiner's load

## Problem

Adding 30 nodes to 300 under load gave 6,800 timeouts and `Overloaded` errors, and 46,000 beside a drop. In all five joiners with timeouts that
we examined, they began in the 5 s in which its first clients connected. By then it held all of its ranges, and served their
reads as forwarded ones. The worst then synced its journal 20 times a second, down from 200, for 20 s.

Two things went wrong together:

- **Moves ignored the processor.** The throttle counted bytes only. Joiners took a whole share of the load within 30 s, with the JIT
  compiler using a third to a half of their CPU time.
- **The client path started at full load.** Drivers heard of a join at its end. The first client made the JVM load the CQL code and, we
  infer, discard compiled code that had seen only peer messages. All three replicas of a range did so in the same seconds.

The smallest reproduction is 3 + 3 nodes on separate machines: old nodes of 4 cores, joiners of 2, 32 driver sessions, and 40,000
operations a second. The joiners' share is then about 90% of what three warm nodes of that size can do.

## Options

One run each, on different machines, whose speeds differ. Latency is the highest CAS p99 of any 10 s; before the join it was 30 to 55 ms.

| Change | 32,000 ops/s: p99 (ms), no errors | 40,000 ops/s: p99 (ms) and errors |
|---|---|---|
| None | 434 | 1,510; 123,000 |
| No uncommon traps (`PerMethodTrapLimit=0`) | 338 | |
| Joiners with the C1 compiler alone | 456 | |
| Compiler threads at nice 15 | 373 | |
| The whole heap touched at the start | 413; 306 | |
| No traps, nice 15 and the touched heap | 392; 434 | |
| Slow start and early announcement, without the level "saturated" | | 263; none |
| The same with the touched heap | | 615; 8 |
| The same with all three JVM changes | | 752; 2,800, in the last 20 s |

With the level "saturated", a heap that is touched at the start, and smaller inlining limits, four more runs at 40,000 ops/s had no error. The highest p99 was
124, 160 and 185 ms with the [ahead-of-time cache](warm-up.md), and 338 ms without it. At 300 nodes and 2,000,000 ops/s, two joins of 30 caused none.

No JVM option in the table helped alone.  The heap's growth is
visible (on these machines a first touch costs 5 ms per MB), but it did not coincide with those errors. It did
coincide with the last ones: at 48 + 6 nodes beside a drop, 680 requests failed in the 10 s in which the joiners' memory grew by 900 MB.

Rejected without a trial:

- **A synthetic warm-up** needs a client and a cluster inside the node, and its profiles would still miss branches of the real traffic.
- **One zone at a time** keeps two warm replicas for each range, but triples the time of every join, which is an hour at 200 GB a node.

## Choice

- **Drivers get the final ring early.** The Java driver rereads tokens only when the set of nodes changes, so it can be told once. Each
  connection is told when the moves pass its own random fraction. A joiner's first clients thus arrive while it holds almost nothing, and it
  forwards their requests. At most half of the requests are misrouted at any time; before, all were at the end. A driver that connects
  during a join also no longer keeps a half-finished ring for good. The cost: a joiner that fails now has clients, like any other node.
- **Slow start.** An engine copies one new range at a time, plus one for every four that it holds. If it has client load and its timers
  are late, its ranges grow by 2% a second, and it sends and receives rows at a quarter of the rate. Timer delay needs no
  knowledge of the cause, and the simulator can produce it. The last row of the table added the level "saturated", at 0.5% a second:
  those joiners had been at a p99 over 200 ms for 40 s, and still took their last ranges at the highest rate.

The two changes were not measured separately. The join in the reproduction takes 150 s instead of 50.

## What remains

Latency during a join is still several times normal. The old nodes contribute: at their first ring change they meet new branches, and
recompile with up to 41% of their CPU time. Installing epochs is not the cause (2% of their CPU time), and compaction after dropped ranges takes 10 to 13%. Next: a warm row cache on the joiner,
and a throttle for that compaction.
