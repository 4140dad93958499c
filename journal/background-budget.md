# One budget for background work

## Problem

Compactions were paced by their output. One that overwrote most of its input took 56% of a core for 4 s, on a node whose loops needed all of its cores.

All figures are from a quiet 32-vCPU machine: three nodes of 4 cores, 1 ms between zones, syncs of 0.4 ms, the stock driver and 100,000 players. Latencies are of CAS, in ms.
[`scripts/classify-seconds.py`](scripts/classify-seconds.py) groups the seconds of a run by the threads that worked in them.

At 190,000 ops/s without a compaction, seconds with a flush, with a pause of the collector (4 to 6 ms) or with neither all had a median p99 of 13 to 15. The nodes used 10.9 of 12 cores.
So the rest of the tail is the loops' own queueing, and only a lower cost of an operation shortens it.

## Design

Each background thread charges its CPU time to `BackgroundBudget`. Compactions wait for it in their filter callback, the only one that sees input. The budget falls with the loops' CPU time and rises with the backlog,
so it settles where compactions just keep up. Disk bandwidth is still limited separately, by the pacer of compactions and the streaming rate.

A low priority of the kernel was not tried again: it [starved threads at saturation](hot-path.md), and an unprivileged process cannot raise it.

## The gain of pacing compactions, alone

`971c737b` against `634517bf`, alternating, 50 s at 170,000 ops/s. `storage_memory_bytes` was 900 MiB, to get compactions. No request failed.

| | Before | After |
|---|---|---|
| Median p99 of the seconds with a compaction and a flush, without JIT compilation | 29; 35; 20 | 12; 15; 19 |
| p99 of the run | 33; 22; 22 | 15; 21; 28 |
| p99.9 of the run | 50; 49; 47 | 40; 66; 46 |
| CPU time of compactions, s | 30; 19; 19 | 20; 14; 11 |

The last run after the change had 4% steal time. Seconds with a compaction are now close to the others, but **no gain in the p99 of a whole run is established**. Single seconds of 40 to 80 ms remain, unexplained.
The runs are short, and the slower compactions had done less of their work at the end.

## What failed

**Scans waited for the budget too.** A client's scan makes the loops busy, which lowered the budget, and so the scan took four times as long. The compatibility test found it by a timeout. Reads now only charge the budget.

**Blocking writes of the journal** ([patch](patches/blocking-journal-writes.patch)). An asynchronous write needs a kernel worker on the CPU of the disk's interrupt. With one node on that CPU, the mean commit fell from 0.62–0.80 ms to 0.49–0.50.
But the p99 was 84, 46 and 41, against 47, 30 and 23, also in seconds without a compaction. That candidate paced compactions too, which did no such harm alone. The cause is unknown, and the change was dropped.

## Light load

At 20,000 ops/s an operation costs about 350 µs, and 57% of a node's samples are in system calls: epoll 19%, sends 18%, receives 5%. Nearly every message has a frame and a wake-up of its own.
These variants ([patch](patches/light-load-experiments.patch)) alternated within one run. Two clusters shared the machine, and the runs with four loops had 25% steal time, so they are only indications.

| Variant | CPU µs at 20,000/s | p50 there | CPU µs at 60,000/s | p50 there |
|---|---|---|---|---|
| Four loops | 295 | 5.0 | 134 | 5.9 |
| Always paced, by 300 µs | 241 | 4.7 | 120 | 6.1 |
| Confined to two cores | 264 | 4.9 | 122 | 7.6 |
| Confined to one core | 181 | 7.8 | | |
| Four loops, another run without steal time | 353 | 2.1 | | |
| One loop; two at the higher rate | 146 | 3.2 | 99 | 4.3 |

The last row bounds the gain of merging loops and their connections at light load. It would halve the CPU time, and add about 1 ms. No variant was kept, since the time saved is otherwise idle.
At 190,000 ops/s, pinned loops, short scheduler slices and a spacing of 150 µs left the p99 at 13 to 19.

## Ten minutes

One run of `251797ec` at 197,000 ops/s, which is 70% of its own peak, had a p50 of 11, **a p99 of 1,055** and no error. The machine had 14% steal time, and the generator's own lag had a p99 of 1,007 ms.
So the run decides nothing, and the goal of 10 ms is not shown.
