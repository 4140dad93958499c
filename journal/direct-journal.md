# The loops write the journal

## Problem

In release 0.4.0 a thread wrote each frame and called `fdatasync`. It needed a CPU three times for each commit: for the request, after the
write, and after the disk's flush. Near the peak it waited for one as long as it ran, and a CAS waits for one or two commits.

All figures are from a 32-vCPU AMD EPYC guest with ext4 (without its own journal) on one virtual disk, which has a single queue and a volatile cache.
**Other work kept 20 CPUs and the disk busy**, and the same build varied by a quarter within minutes. Clusters have 3 nodes of 2 cores, 30,000 players, uneven keys and
1 ms between zones, unless stated. No answer was wrong. Every option is in [`patches/loop-experiments.patch`](patches/loop-experiments.patch), against `63af004`.
[`scripts/alternate-settings.py`](scripts/alternate-settings.py) switches among them every 2 s inside one run.

## The cost of one durable write

[`scripts/sync-cost.c`](scripts/sync-cost.c), 4 KiB overwrites, 1.5 s each. Cells are p50 / p99 / the writer's CPU time, in µs.

| Writers, each with a file | Page cache | `O_DIRECT` | `O_DIRECT` by AIO |
|---|---|---|---|
| 1 | 179 / 349 / 66 | 157 / 295 / 47 | 187 / 356 / 36 (the best of three runs; see below) |
| 3 | 219 / 388 / 61 | 229 / 372 / 43 | 182 / 332 / 30 |
| 12 | 551 / 1,019 / 84 | 478 / 930 / 59 | 385 / 998 / 33 |
| 48 | 1,501 / 2,587 / 96 | 1,568 / 4,947 / 78 | 1,937 / 4,434 / 39 |

**A wrong guess: that an asynchronous write needs no thread.** On a disk without forced unit access, a kernel worker on the CPU of the disk's
interrupt issues the flush. Its time is not charged to the process. With a busy process on that CPU, the median was 3,505 µs, against 167 for a blocking
writer, and two single-writer runs on the shared machine had such 4 ms steps too. A loop below saturation sleeps every 300 µs, but a compaction does not.
The clusters below keep off that CPU. A node that shares it was not measured.

AIO was preferred to io_uring because container runtimes allow it by default. io_uring was not built for the journal.

## Who writes

Four samples of one second each. CPU is in µs an operation, of the nodes plus that of the interrupt's CPU. Latencies are of CAS, in ms.

| | A thread, page cache | A thread, direct | A thread with a 100 µs slice, background threads at nice 5 | **The loops, by AIO** |
|---|---|---|---|---|
| CPU at the peak | 37.7 + 0.9 | 31.3 + 1.4 | 33.8 + 0.9 | 32.1 + 1.2 |
| CPU at 75,000 ops/s | 58.7 + 3.1 | 60.7 + 3.6 | 60.6 + 3.7 | 58.1 + 4.3 |
| p50 there | 8.3; 7.2; 6.3; 5.3 | 7.4; 10; 8.8; 18 | 5.6; 5.9; 5.2; 6.5 | 9.1; 4.8; 4.5; 3.7 |
| p99 there | 27; 22; 21; 18 | 25; 44; 30; 86 | 19; 21; 23; 20 | 53; 20; 17; 14 |
| CPU at 10,000 ops/s | 319 + 21 | 313 + 20 | 329 + 20 | 294 + 37 |
| p50 there | 2.1; 2.3; 2.1; 2.3 | 2.1; 2.0; 2.1; 2.2 | 2.2; 1.9; 2.1; 2.1 | 2.0; 2.2; 2.0; 2.2 |
| p50 at 60,000 ops/s, another run | 6.7; 8.0; 12; 4.1 | | | 5.4; 7.0; 3.9; 2.9 |
| p50 at 25,000 ops/s beside a busy process | 4.7; 4.4; 5.6; 3.4 | | | 4.5; 3.6; 2.7; 2.8 |
| p99 there | 29; 12; 15; 10 | | | 16; 11; 6.8; 10 |

Under load the loops had the lower median in 11 of 12 pairs, typically by 1 to 2 ms. **The CPU time is a gain only at the peak**, and within the noise there.
Below it, the cost mostly moves to the kernel's worker.

The finished code against its parent `037e4e0`, one run each, four minutes apart. It includes the [changes to the transport](event-loops.md#second-pass):

| | Before | After |
|---|---|---|
| Peak, ops/s; CPU µs an operation | 166,000; 32.9 | 198,000; 28.9 |
| CAS p50 / p99 at 75,000 ops/s | 5.4 / 21 | 3.7 / 15 |
| CAS p50 / p99 at 10,000 ops/s | 3.4 / 9.6, with 3% steal time | 1.8 / 3.0 |

## One journal, or one for each loop

Both by AIO, one run each.

| | One for the node | One for each loop |
|---|---|---|
| 2 loops: peak, ops/s | 125,000 (158,000 in the next run) | 157,000 |
| 2 loops, 75,000 ops/s: CPU µs; CAS p50 / p99; mean commit | 56.8; 5.5 / 23; 0.67 ms, with 3% steal time | 56.7; 4.4 / 17; 0.51 ms |
| 8 loops on 3 cores, closed loop: ops/s; mean commit | 100,000; 0.47 ms | 109,000; 1.07 ms |
| The same at 20,000 ops/s: CPU µs; CAS p50 / p99; mean commit | 295; 2.6 / 8.0; 0.26 ms | 295; 2.8 / 8.5; 0.56 ms |

A journal for each loop may be a little faster at the peak, though by no more than the noise. With 8 loops its commits take twice as long: the number of writes grows with the loops, and the first table shows where that ends: three nodes of 16 loops
would wait 1.9 ms for a commit on this disk, and a cloud volume allows far fewer than its 25,000 a second. The node keeps one journal. That also keeps the format,
so nothing is migrated, and the simulator runs the same `SharedJournal`.

The price is that records are copied: to the loop's queue, to the frame and to the aligned image of the segment. All array copies of a node together,
of which these are a part, are 3.4% of its profile.

## What direct writes cost

| Risk | Answer |
|---|---|
| Recent records are not in the page cache | Reads of the current segment use the image that the writes come from. |
| Catch-up reads single old records | Each such read makes the kernel load 128 KiB around it. Its gain was not measured. |
| A restart reads the journal from the disk | Accepted, and not measured. |
| `io_submit` can block on a slow disk | After a commit of over 20 ms, the thread commits for 0.5 s. A sudden freeze still blocks one loop. |
| Other file systems write inside the call | Only ext4 and XFS use this path. XFS and AArch64 were not tested. |
