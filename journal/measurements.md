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

## What went wrong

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
