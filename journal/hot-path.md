# CPU per operation, and the tail below saturation

## Problem

The main job cost 42 to 48 µs of server CPU per operation, against a goal of 30. At half of the peak rate, the CAS p99 was
above 20 ms, against a goal of 10. [Performance](../docs/performance.md) has the current figures.

All figures here are from one shared 32-vCPU AMD EPYC guest with a load average of 30 to 80. Unless stated otherwise, the
job is `bench` with 100,000 players on 3 nodes of 4 cores.

## Roofline

A cache miss costs 170 to 200 ns on this machine, and a system call or a thread wake-up 10 to 40 µs. So 30 µs pays for about
160 misses on three replicas together, or for one or two wake-ups. A 10 s profile of one node at saturation, at 48 µs:

| Part | Share | µs per operation |
|---|---|---|
| Event loops: engine, row cache, CQL and codecs | 60% | 29 |
| Event loops: sockets | 7% | 3.5 |
| Compaction and flush, soon after the preload | 11% | 5 |
| Row writer, mostly the memtable's skip list | 9% | 4 |
| Journal write and sync | 5% | 2 |
| Collector | 4% | 2 |
| Lookups, JIT compiler and the rest | 4% | 2 |

RocksDB, the journal and the sockets take half of the goal. The rest is flat: no function of ours has more than 2.5% by
itself, and the largest are loads from objects that were last touched milliseconds or seconds earlier.

## Changes

Each row is its functions' samples as a share of the event loops' samples, in one profile before and one after all changes.
Untouched functions moved too (`Overlay.add` from 3.3 to 2.6), so a fall of a fifth is within the noise.

| Change | Functions | Before | After |
|---|---|---|---|
| New timers stay in a list, and only uncancelled ones enter the heap | `Scheduler` | 3.2 | 1.7 |
| The overlay drops whole buckets instead of searching for each key | `trimOverlay` | 2.2 | 1.0 |
| A transaction's ID is allocated next to its state | `TxnIndex` | 5.8 | 4.2 |
| | barrier replies | 2.0 | 1.1 |
| A token's frontier is three fields, not an object | frontier reads | 2.5 | 1.1 |
| The collector's control thread wakes every 10 ms, not 1 ms | that thread | 0.7 | 0.2 |

Three more JVM options changed, after a look at the collector's log:

- **No soft heap limit.** With a soft limit of 2 GB and a maximum of 4, the committed heap still reached 3,978 MB after 20 s of
  load. The limit only made cycles more frequent.
- **No uncommit.** Six minutes after its start, a node's heap was back at 2,048 MB, so its page faults would return.
- **No class unloading in ordinary cycles.** It took 66 ms of a 300 ms cycle. Scanning the code as roots takes about 20.

For all changes together, two clusters of 3 nodes with 2 cores ran at the same time, and then again with their CPUs swapped:
30,000 players, 2,048 in flight, 50 s of warm-up, 25 s measured. No answer was wrong.

| | Before (`f82ddd9`) | After (`6ce6176` with the options of `0282944`) |
|---|---|---|
| CPU µs per operation | 47.7, 47.9 | 39.1, 42.7 |
| Operations a second | 87,800, 88,500 | 104,200, 96,200 |
| p99 of all operations, ms | 77, 74 | 57, 63 |
| Collector cycles per node | 15, 14 | 9, 9 |
| Their concurrent time per node, s | 4.4 to 5.6 | 2.4 to 3.2 |

One run with 4 cores a node, not side by side and before the two heap options, gave 47.8 µs before and 48.3 after, at 170,000
and 210,000 operations a second. Runs at different times differ by more than these changes do.

## The tail

At 110,000 operations a second, 40% of the peak, the cores are already 80% busy. Batches are small, so socket calls, wake-ups
and journal syncs take over 40% of the CPU time. Any further work then makes threads queue for a core.

**The disk's interrupt.** We polled each thread's scheduler statistics, and listed the periods of over 25 ms in which an event
loop never slept. In a 16 s run they were all on one node, apart from one gap that every thread showed, and lasted up to
312 ms. That node owned the CPU that serves the virtual disk's only interrupt queue, where the syncs of all three nodes took
about a third of the time. With the node moved off that CPU, and at 130,000 operations a second, the longest period was 47 ms. The
CAS p99 was still 25 ms; most of the worse seconds held a collector cycle. A benchmark on one machine should keep nodes off that
CPU.

**Scheduling did not help.** One warm cluster at 80,000 operations a second changed its threads' settings every 3 s, in turn.
Figures are the median of the per-second CAS p99, in ms, from 9 and 15 samples.

| Setting | First run | Second run |
|---|---|---|
| Unchanged | 28 | 15 |
| Row writer, RocksDB and JIT threads 10 nice levels lower | 13 | 20 |
| The same, 4 levels lower | | 18 |
| Those threads as `SCHED_BATCH` with 20 ms slices | | 22 |
| A short slice for the journal thread | | 29 |
| Each loop pinned to a core | 19 | |
| Loops as `SCHED_BATCH` | 19 | |

The first run suggested that a lower priority halves the p99, and the second contradicted it. A low priority could also starve
the row writer at saturation. None was kept.

**A first trial of spacing.** A loop that sleeps until a least interval has passed since its last busy iteration makes
larger batches. At 100,000 operations a second, 200 and 400 µs cut the CPU time per operation from 83 µs to 72 and 61. Other work on
the same CPUs made the latencies meaningless, so it was not kept then.

## Second pass: cores of their own

The nodes now had their 12 CPUs to themselves, but builds and tests kept the other 14 full and shared the cache and the disk. One warm
cluster switched between settings every 3 or 4 s, three to five times each. These are comparisons within a run, not current figures.

**The scheduler's statistics showed the first cause.** At saturation each loop ran for 60 to 75% of the time and waited in a run queue
for another 25%, while every core was idle for 15%. The kernel put two loops on one core. The journal thread ran for 23% and waited for
24 to 46%, so up to half of a "sync" was spent waiting for a CPU. A real-time thread on every core saw no gap above 8 ms, and a separate
sync none above 8 ms, in seconds whose p99 was 200 ms. So the stalls came from neither the hypervisor nor the disk.

| Change | Measure | Without | With | Kept |
|---|---|---|---|---|
| Each loop pinned to a CPU | p50 at 140,000 ops/s, Zipf | 4.4 ms | 2.2 ms | yes |
| | p50 and median p99 at 150,000, uniform | 2.0; 11 ms | 1.4; 11 ms | |
| Iterations at least 300 µs apart | CPU of 12 cores at 160,000, Zipf | 88% | 71% | yes |
| | p50 and median p99 there | 2.3; 25 ms | 3.4; 17 ms | |
| | ops/s and median p99 in a closed loop | 248,000; 81 ms | 282,000; 50 ms | |
| 600 µs apart | CPU, p50 and median p99 at 160,000 | | 64%; 5.4; 23 ms | no |
| Merged reads, and an overlay that is indexed on demand | median p99 at 160,000 | 31 ms | 25 ms | yes |
| Each of those two alone | ops/s in a closed loop | 258,000; 255,000 | 248,000 | no gain shown |
| Merged reads | share of reads that need no probe, at the peak | 0 | 17% | |
| The overlay | `LoopRowStore.write` in the profile | 3.6% | 2.0% | |
| Memtables in huge pages | `RowDatabase.write` in the profile | 6.8% | 5.5% | yes |
| Row batches every 3 ms, or every 100 ms | median p99; ops/s | 25 ms; 248,000 | 26 ms; 241,000 | no |
| Syncs at least 900 µs apart | CPU and p50 at 160,000 | 88%; 2.3 ms | 86%; 3.3 ms | no |
| `O_DIRECT` for the journal | CPU of a synced 20 KB write, in a C program | 91 to 154 µs | 50 to 62 µs | no |

Spacing is the largest gain, and our guess that it cannot raise the peak was wrong: the less busy loops stop wasting the CPU that the
other threads need. `Pacer` applies it only while a loop is more than 40% busy. `O_DIRECT` would save 2% of the CPU time, but catch-up and
restarts read the journal from the page cache.

**Background work is the second cause.** The busiest loop needs three quarters of its core. A compaction (8 s of one core in every 80)
or a collector cycle on that core leaves it half, and its queue grows: one run at 170,000 reached 1.7 s during a compaction. The
collector's pacer also put each loop to sleep for 20 to 30 ms in a cycle.

| Setting, without spacing, at 150,000 on uniform keys | Median p99 (ms) |
|---|---|
| Pinned | 11 |
| Also all background threads at `SCHED_IDLE` | 38 |
| Also all of them 10 nice levels lower | 19 |

With no idle time, a low priority starves threads that loops wait for. With spacing there is idle time, so we tried again with 5 levels, a
queue without a lock between the loops and the row writer, a 100 µs slice for the journal thread, and no collector pacing. In the
alternating run, the two best seconds went from 19 and 24 ms to 14 and 15, but compactions spoiled the medians. One run each on a separate
machine, near its peak, gave a CAS p99 of 96 ms without and 48 ms with these four. That is weak evidence, and they were not separated.

It was also wrong for the collector. At saturation its cycles then took 1 to 4 s instead of 0.2 to 1, ran almost without a break, and once
ran out of memory; the row writer was runnable all the time. Only RocksDB's threads keep the lower priority. The option that turns
pacing off is deprecated and prints a warning at each start, so only the earlier start of a cycle remains.

**Fetches on hot tokens.** At the peak the nodes sent 3,000 to 9,000 fetches a second with no fault, because a wait fetched at once if its
blocker was one timeout old, which is normal on a busy token. It now takes three.

**The generator.** With a soft limit of 2 GB its collector ran without a break at 180,000 operations a second, and its first seconds
are dominated by its own JIT compiler. `bin/benchmark` now gives it 8 GB.

## The sum is no gain

Each setting above won its comparison inside one cluster, but the finished commit is not faster than the release. Run at the same time on
3 cores a node, it peaked at 140,000 operations a second against 154,000, with equal latency and CPU time at 80,000. On a separate machine,
CAS alone was 23% slower than `baseline`, and warm-up took twice as long. Watermark exceptions, byte budgets and flow control entered the
hot path in the same period: `Bound` has about 2% of the profile, and the advance check in `Waits` another 2%. Pinned loops may also suffer
more from the JIT compiler and from a slow virtual CPU. None of this is established. Next: bisect `cas`, with both commits running at once.

## Third pass: pinning was the loss

Side by side, the throughput regression did not exist: CAS alone reached 120,000 and 127,000 ops/s, against `baseline`'s 115,000 and 121,000. The 23% came from
runs at different times, on a commit that still lowered the row writer's priority. The slow warm-up was real ([cold JVMs](warm-up.md)), and so was a worse tail.
One warm cluster switched settings every 3 s, in a closed loop:

| Setting | CAS only: ops/s, median p99 (ms) | Main job |
|---|---|---|
| Not pinned | 97,800, 136 | 179,000, 79 |
| Not pinned, no spacing | 105,300, 110 | 171,000, 89 |
| Not pinned, syncs 2 ms apart | 99,700, 130 | 191,000, 69 |
| Pinned | 95,600, 231 | 174,000, 120 |
| Pinned, no spacing | 96,400, 179 | 203,000, 103 |

The row writer takes almost half a core, and a pinned loop cannot leave the core that it lands on. So pinning and the thread priorities are deleted; `7dc2a8e` has
them. At 120,000 ops/s in an open loop, the median p99 was 16 ms unpinned, 16 pinned, 19 with a short slice for the journal thread, 17 with lower priorities as well, and 25
without spacing, at 7% more CPU time. Spacing stays.

`RangeState` now holds the values of its two bounds itself, and a vote skips the restart notices. Those loads were about 4% of the profile of CAS alone. The
gain by itself was not measured, since it is below the noise.

## Where the rest goes

| Target | Profile | Next |
|---|---|---|
| 30 µs per operation, 20x Cassandra | Loops 80%, of which sockets 8 and barriers and eviction 7; the row writer 8%; the journal 5%. The rest is flat, and mostly cache misses. | Keep applied transactions in arrays of primitives. That shortens barriers, and could allow [G1](collector.md#a-second-look), which saves 14%. |
| CAS alone at 30x | Barriers and eviction 12%, the memtable's skip list 10%. | The same; barrier replies that carry a digest. |
| CAS p99 of 10 ms at 70%, and 4 ms at 20,000 ops/s | At 65% of peak the cores are 73% busy. A loop runs for 58% of the time and waits for a CPU for 20%; the journal thread waits as long as it runs. On a busy host the p99 was 29 ms outside collector cycles and 49 within. | Fewer wake-ups: sync on the loop's own core without a thread, and connections on the token's loop. |
| 25 ms during a restart | With all clients on two nodes, 173,000 ops/s had a p99 of 105 ms before the fault, so little capacity was spare. | The CPU time above; throttle catch-up from the journal. |
| Values of 100 KB and more | Each value is journaled twice, in its command and in its row. | Let the row's record refer to the command's bytes. |
