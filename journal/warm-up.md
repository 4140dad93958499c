# Cold JVMs

## Problem

A node that had just started ran at a fifth of its speed, and needed 30 s of full load to reach 90% of its peak. After a minute the C2 compiler
still took a quarter of a core. A restart took over 5 s, and joining nodes failed requests.

## Inlining

Two clusters of 3 nodes with 4 cores ran at a time, with 50,000 players. Each row is one run, in thousands of operations a second.

| `FreqInlineSize`, `InlineSmallCode` | After 3 s | 9 s | 18 s | 27 s | Peak |
|---|---|---|---|---|---|
| Defaults (325, 2500) | 56; 40 | 63; 58 | 76; 92 | 135; 129 | 209; 193 |
| 150, 1500 | 52 | 93 | 176 | 221 | 221 |
| The same, and trap limits of 0 | 49 | 89 | 126 | 203 | 197 |
| **80, 800** | 66 | 164 | 222 | 201 | 231 |

We expected less inlining to cost peak throughput, and saw no cost. Lower values were not tried.

## The ahead-of-time cache

JDK 25 can store loaded classes and method profiles from a training run. A profile of a restart had 43% of its samples in the compilers, 24% in the loops,
which replayed 577 MB of journal, and 17% in the main thread.

| With the inlining limits | Without the cache | With it |
|---|---|---|
| From the process's start until it listens, and until it serves (s) | 2.4, 4.6 | 1.3, 2.8 |
| Thousands of operations in each of the first three seconds, limits 150 and 1500 | 22, 37, 40; 21, 43, 52 | 41, 71, 63; 45, 72, 79 |

`bin/train` includes a restart, a join and a decommission, because a warm node's first ring change recompiled much of its code. Whether that helps was not measured
by itself. The costs are two minutes in `bin/package` and 68 MB. The cache works with Shenandoah and compact headers, and in a moved distribution. It requires
the same order of the class path, so the launcher sorts it.

Not built: skipping the protocol records below the last checkpoint. They are about 8% of a restart's samples, and the manifest would have to store the position.

## The heap

It used to start at 2 GB and grow to 4 GB under load. On virtual machines whose memory the host provides on first use, at 5 ms for each MB, that raised
CAS p99 from 30 to 200 ms for 10 s. It now starts at its maximum. That costs a restart 1.5 s in all, and a first start on such a machine over 10 s.
Touching it in the background was rejected, because the loops allocate faster than one thread touches pages there.

## The first client requests

A restarted node works as a replica for some seconds before drivers reconnect. Its statement code is then still cold, which
[made `verify` fail](history-checking.md#unserved-requests-after-restarts-and-joins) on starved CPUs. All figures are for `--profile small`.

| Change | Result |
|---|---|
| The cache, mapped without relocation | A start takes about 1.9 s of processor time instead of 3.0, and 25 MB less private memory. |
| A parser for the invoked subcommand only | Reflection on all subcommands was 43% of the main thread's samples. |
| `SweeperThreshold=100` | Growth of the code cache had caused two full collections, the second of 200 to 550 ms under load. |
| Training on the workloads of `verify` too | Within the noise by itself. The profile had shown those statements linking their lambdas on an event loop. |
| `StatementWarmUp`: 2,400 statements on an in-memory table | 0.3 s beside the journal replay, or 0.65 s without the cache. The unserved share fell from 5.7% to 2.0%, in 20 runs each. |
| `AOTCompileEagerly` (not kept) | See below. |
| Huge pages, a larger young generation, other inlining limits or compile thresholds, C2 (not kept) | No gain in steady processor time |

`AOTCompileEagerly` looked like the answer: on a new cluster, the median latency of the first 5 s fell from about 900 to 80 ms. But that cluster was idle while it compiled for 3.2 s. A node that restarts
under load on a third of a core needs over 20 s for that, and 16% of requests went unserved instead of 1.3%, in six runs each.
