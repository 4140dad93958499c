# Measurements

The current figures and the method are in [docs/performance.md](../docs/performance.md). This file has the earlier figures,
and what went wrong in taking them. All are single runs on a 32-vCPU AMD EPYC virtual machine, with 3 nodes of 4 cores.

| Measure | `dd9dfc5`, 1,000,000 players | `1cfe9a6`, 100,000 | `0282944`, 100,000 |
|---|---|---|---|
| Peak ops/s | 168,000; 218,000 | 266,000; 261,000 | 209,000; 260,000; 285,000 |
| CPU per operation (µs) | 61; 48 | 43; 44 | 54; 45; 41 |
| CAS only, ops/s | 115,000 | 138,000 | 181,000 |
| Request IDs, ops/s | 127,000 | | 165,000 |
| CAS p99 at half of peak, two coordinators (ms) | 29 | 28 | 18 |
| CAS p99 at 70%, two coordinators (ms) | | 82 | 155 |
| CAS p50 / p99 at 20,000 ops/s and 1 ms | 2.4 / 4.4 | | 2.4 / 5.4 |
| Pause: maximum for the other nodes' clients (ms) | 543 | | 176 |
| Pause: maximum for `rondo-client` (ms) | 5,628 | | 585 |
| Decrement, sales a second | | 46,000, cold | 77,000 |
| Restart (s) | | 6.4; 4.9; 7.0 | 6.8 |

At `1cfe9a6`, durable Cassandra reached 15,700 ops/s and 6,600 for CAS alone, so the ratios were 17x and 21x. At `0282944`, CAS p99 at
10, 30, 50, 70 and 90% of a peak of 285,000 was 3.3, 5.1, 10.9, 89 and 125 ms. At `1cfe9a6`, a kill at half of peak gave maxima of 107 ms,
and 236 ms for `rondo-client`. `large-value` ran at 2,400 ops/s against Cassandra's 3,200 at `f82ddd9`.

At `f4099a8`, `batch:200` had 848 `Overloaded` and 32 `WriteTimeout` errors in 5 s, and `large-value:1000000` had 3 and 2. Both had a maximum
of 1.5 to 1.6 s. At `75434fd` the timeouts were gone.

## JIT options

The guess was that the tail at a node's first failure comes from deoptimization. `-XX:PerMethodTrapLimit=0
-XX:PerBytecodeTrapLimit=0` removes uncommon traps, and `-XX:FreqInlineSize=150 -XX:InlineSmallCode=1500` shortens compilation.
Commit `f4099a8`, two runs each, in the order default, options, options, default. The first run had 8% steal time, so its
failure runs were at 90,000 ops/s, and the others at 102,000 to 113,000.

| Measure | Default | With the four options |
|---|---|---|
| Seconds of load until 90% of peak | 42; 25 | 15; 16 |
| Peak ops/s | 180,000; 226,000 | 205,000; 223,000 |
| CPU per operation (µs) | 60; 51 | 56; 52 |
| CAS p99 at 70%, two coordinators (ms), one run | 31 | 107 |
| Pause, clients of the other nodes: CAS p99 / maximum (ms) | 15 / 31; 186 / 286 | 27 / 69; 91 / 177 |
| Pause, `rondo-client` | 20 / 88; 22 / 52 | 138 / 352; 139 / 258 |
| Kill and restart at 70%, one run | 306 / 571 | 319 / 621 |

The options shorten the warm-up and do not shorten any tail, so the guess was wrong and they were not adopted. The inlining
pair alone was not measured.

## What went wrong

- **The optimizations since `baseline` do not show at peak.** On a quiet machine the median is 240,000 ops/s against 254,000, with
  overlapping ranges, and CAS alone fell from 190,000 to 147,000. Warm-up takes about twice as long. The comparison came after the last change,
  so nothing was bisected. Next: bisect `cas`, and repeat it on a commit that does not lower the collector's priority.
- **30 s of warm-up was too short** for the `55a9c42` runs: 90% of the measured peak came after 27 to 32 s, and the cluster that measured 116,000
  later reached 208,000, and then 118,000, each time after a restart of one node. The rates derived from those peaks are therefore low.
- **Virtual machines of one type had different processors.** The release `7e2c7fe` peaked at 180,000 ops/s on an older EPYC with 10%
  steal time, where its predecessors had reached 260,000 on a newer one. Only figures from one machine and one hour are comparable.
- **A comparison of thread priorities drowned in steal time.** One run each, without and with them: 147,000 and 140,000 ops/s at 24% and
  19% steal time; at 150,000 ops/s, CAS p99 96 and 48 ms at 6% and 5%. The release had 44 ms on that machine.
- **A busy hypervisor.** During the `dd9dfc5` runs the vCPUs waited for 22% of their CPU time, so that column does not show what
  the larger data set costs. `bin/benchmark` has printed steal time since; it was at most 4% in later runs.
- **The preload of a million players took about 165 s**, and Cassandra's is slower, so later runs use 100,000.
- **Two generators on 4 cores measure themselves.** In `skew` the main job had a p99 of 119 ms with no skew at all, and a send lag
  of 79 ms. We suspected the same of `drop-impact` (p99 204 and 326 ms), but with 19 generator cores it was still 85 and 279 ms.
  Half of that came from a key that the drop shared with a player ([hot tokens](hot-tokens.md)).
- **The tail at 70% of peak is not explained.** It appears with no fault, so deoptimization on failure branches is not the cause.
  The nodes were off the disk's interrupt CPU, and the collector options of `0282944` did not remove it. The send lag was 15 to
  101 ms in those runs, which is either the in-flight limit behind a stalled node or the generator itself. A profile of both is
  the next step.
- **The gain over `baseline` is within the noise**: 234,000 and 250,000 against 209,000 to 285,000. Time allowed only two runs
  of `baseline`.
- **Both runs of `restart` were cut off** by the measurement's own time limit before they reported latency.

## Release 0.2.0

Commit `75434fd`, with no steal time, one system at a time, three runs each.

| Measure | Rondo | `baseline` | Cassandra |
|---|---|---|---|
| Peak, thousand ops/s | 247; 229; 240 | 221; 254; 263 | 18.1; 17.6; 16.8, and 26.4; 30.5; 30.7 with syncing off |
| CPU per operation (µs) | 47; 51; 49 | 52; 45; 44 | 596; 622; 639 |
| CAS only | 147; 144; 156 | 156; 197; 190 | 6.5; 7.3; 7.3 |
| CAS p99 at 7,000 ops/s (ms) | 2.8; 2.5; 2.1 | | 82; 83; 70 |

At `55a9c42`, CAS p99 at 70% of peak was 15 to 108 ms, and 2.6 s during a restart. A restart took 5.3 to 11.4 s, which included about 2 s of
`rondo cluster restart` itself; the benchmark now counts from the start of the node's process. With 1 ms between zones, CAS took 3.0 / 7.3 / 10.9 ms.

## The runs after that release

- **Steal time spoiled the comparison with Cassandra**, and time allowed no repeat. `baseline` alternated with Rondo in it: 308,000, 188,000 and 78,000
  ops/s at 0, 42 and 36% steal time, against 247,000, 147,000 and 164,000 at 0, 12 and 28%. The first pair looked like a loss of 20%. Three runs side by side
  then showed a gain of 4 to 20%. Alternating is not enough on these hosts.
- **A generator on the disk's interrupt CPU** had send lags of 0.8 to 2.5 s in seven side-by-side runs, whatever the server's options. We first blamed pinning.
- **The first failure run used a peak from a slow minute** (146,000, later 214,000), and its "normal" p99 came minutes before its kills. We cannot tell
  whether its ratios of 3.5 and 7 are the fault's or the host's. The second run, and a third at `6c409c9`, had ratios of 0.7 to 1.7 for kills. In the third, a
  pause took `rondo-client`'s CAS p99 from 12 to 34 ms, with a maximum of 103 ms. Next: measure "normal" in the seconds before each fault.
- **`batch:200` failed 72 of 8,300 requests** on a cluster that had just written gigabytes of large values. On a new cluster none failed, but a node's row backlog reached
  30 MB, and a loop holds its writers at 32 MB. We suspect that hold, during a compaction, and have not shown it.
