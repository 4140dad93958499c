# Around the engine

## Problem

Sockets, hand-offs, the peer transport and the journal took a third of a node's CPU time at the peak, and the goal was to halve that. Below the peak,
CAS p99.9 had become worse than in 0.4.0. **The CPU time was not halved.** The largest gain was a defect in the heap's options.

## Method

Three nodes of 2 pinned cores, 30,000 players with Zipf keys, 1 ms between zones, [direct connections](load-generator.md#direct-connections) and no ahead-of-time cache, unless stated.
Both machines were AMD EPYC guests whose hosts took 0 to 30% of the CPU time, and one build cost 20 to 28 µs in different minutes. So settings alternate
within one run, every 0.5 s ([`measure_loops.py`](scripts/measure_loops.py) with [`loop-tuning.patch`](patches/loop-tuning.patch), against `fea8ad4`), or clusters take turns
([`alternate_clusters.py`](scripts/alternate_clusters.py)). Latencies are medians over the turns, in ms. No answer was wrong.

## Where the CPU time goes

Shares of one node's profile before these changes, from [`summarize_stacks.py`](scripts/summarize_stacks.py), with two client connections:

| Part | Peak | 75,000 ops/s |
|---|---|---|
| `send` to peers, and to clients | 3.8; 2.3 | 8.1; 2.4 |
| `recv` and `epoll` | 1.5 | 5.4 |
| Submitting the journal's writes | 2.9 | 4.9 |
| The pacer's sleep | 2.0 | 4.1 |
| Task queues, mostly first loads of another core's objects | 1.9 | 2.1 |
| Netty, frames, checksums, copies, routing and metrics | 9 | 12 |
| Sum | 23.5 | 39 |

Over half is the kernel, and on loopback a `send` includes the receiver's TCP. No method of the last row exceeds 1%. These parts allocate 4.5% of the bytes, about 230 an operation.

## The heap shrank

`InitialRAMPercentage` sets no minimum. G1's first marking cycle, a second after the start, shrank the heap from 2,680 to 40 MB. Under load it grew to 1,368 MB,
and touched those pages **in one pause of 1,273 ms**. It then stayed at half its size, so it collected twice as often. `MaxHeapFreeRatio=100` keeps the heap.
Pauses now last 6 to 21 ms, and up to 57 during a preload; one that was logged in detail copied 7 MB.

## The iteration

| Setting, at 75,000 ops/s | CPU µs | Read p50 | CAS p50 / p99 | Kept |
|---|---|---|---|---|
| Before | 52.0 | 2.37 | 3.21 / 10.2 | |
| Answers and commits that arrive during an iteration join its writes | 51.7 | 2.33 | 3.08 / 9.4 | yes |
| And requests | 53.0 | 2.27 | 3.04 / 9.4 | yes |
| The journal's write precedes the sockets' | 52.6 | 2.45 | 3.19 / 9.7 | only the clients' |
| All three, and iterations of all loops start together, 400 µs apart | 50.8 | 2.38 | 3.11 / 9.3 | no |
| Iterations 150 µs apart instead of 300 | 57.6 | 2.01 | 2.81 / 8.1 | no |
| No pacing | 70.0 | 1.61 | 2.22 / 8.3 | no |
| Pinned loops | 52.5 | 2.36 | 3.23 / 10.3 | no |

The p99 of a setting has quartiles about 1 ms either side. **Pacing is the largest wait of a cold key: 1 ms of a CAS, for a quarter less CPU time.**
At the peak the new order gained 7% in one run, and lost 1% in another on 3 cores, so it counts as no gain there. Reading the sockets again before the writes,
and longer pacing without short sleeps, gained nothing either.

The messages of a frame now share one task. That removes 1.9% of the allocated bytes by the profile; its time, at most 0.4%, was not measured.

## The tail

[`summarize_trace.py`](scripts/summarize_trace.py) gave the share of time in iterations of 2 ms or more, at 75,000 ops/s: 1.3% waiting for a CPU, 0.6% running, and 0.4% in
pauses or stolen. Commits of that length took 1.9%. [`SlowIterations.java`](scripts/SlowIterations.java) found the other loop, the JIT compiler and the row writer running during the waits,
and no single method behind the long iterations.

| Setting, at 60,000 ops/s on uniform keys | CAS p50 / p99 | p99 / p99.9 over all turns | Kept |
|---|---|---|---|
| Before | 2.55 / 4.3 | 6.1 / 12.4 | |
| A time slice of 200 µs for the loops | 2.58 / 4.1 | 4.9 / 10.4 | in 0.5.0, with 300; [since removed](bugs/K16-saturated-cpus.md) |
| Background threads at nice 10 | 2.69 / 4.5 | 6.8 / 15.9 | no |
| Both | 2.56 / 4.3 | 5.2 / 10.5 | no |
| Both, and pinned loops | 2.51 / 4.2 | 5.6 / 11.2 | no |
| Background threads at `SCHED_IDLE` | 2.43 / 3.7 | 5.4 / 12.1 | no: they would starve at the peak, and only a privileged process can undo it |

In 200 s at 100,000 ops/s over 100,000 players, no iteration of the 25 worst seconds exceeded 33 ms. The host took over a third of a CPU in 19 of them. Eight
overlapped a compaction, in which loops waited for a CPU for about half of their longest iterations.

## JVM options

[`compare_jvm_options.py`](scripts/compare_jvm_options.py) runs the engine benchmark in turns; two equal JVMs differed by 0.4%. Clusters resolve about 3%.

| Option | Engine benchmark | Cluster | Kept |
|---|---|---|---|
| `-UseCountedLoopSafepoints` | -4% | | yes |
| `AllocatePrefetchInstr=3` | -2% | -2%, with a longer distance | yes |
| Regions of 8 MB; of 32 MB | -2%; -3% | -2% with 32 | no: too coarse for small heaps |
| Those three, with regions of 16 or 32 MB | -4% | -2%; -5% | |
| Parallel collector | -6.5% | -6% | no: [unbounded pauses](collector.md#after-the-flat-engine-g1) |
| Default inlining | -15% | -2% | no: 24 s to the peak instead of 12 |

A wrong guess: that the engine benchmark's 15% would carry over to a node.

## TLS and 256 connections

With request IDs, on nodes of one core and 4,000 in flight, one run each gave 60,500 ops/s against 34,600 for 0.4.0. The clients' `send` and `recv` are 18% of that profile, and the JDK's TLS 12%.

Delaying a busy loop's writes to clients, so that more responses share one, was not kept. Delays of up to 3, 8 and 20 ms changed the peak by +3, +3 and +8% with 4,000 in flight, and by -6, -5 and -16% with 1,000.

## Several engines on one thread

A node with at least two loops for each processor now shares threads among them. Each engine keeps its own peer connections. One run each, on 3 cores:

| Loops | Peak, ops/s | CAS p50 / p99 at 20,000 ops/s |
|---|---|---|
| 3 | 293,000 | 2.0 / 7.2 |
| 12, on 3 threads | 252,000 | 2.0 / 6.2 |

With a thread for each of 16 loops, [the median had been 2.7 against 2.0](event-loops.md#second-pass).
