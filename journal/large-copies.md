# Copies at 15 GB a node

## Problem

[Catch-up](catch-up.md) had run with 1 GB, all of it in the page cache. A copy then ends in seconds, which hides everything that grows while it runs.

## Method

`scripts/large-copy` has the steps. Three virtual machines of 4 cores and a generator run 20,000 operations a second of the main mix, with the `sessions` distribution and request IDs.
There are 16 ranges, four to a loop. Storage memory is a tenth of the rows, and table files are evicted from the page cache twice a second. The rows are 15.5 GB, or 13.4 GB compressed,
and grew by 8% during the runs; the small set grew by a third. The network is a tunnel that takes a quarter of each machine's CPU, so latencies are high throughout. Outages use `history_bytes=256MiB`.
**Each figure is one run.** No answer was wrong; the generator of the large return was stopped before its final check.

## Results

| Case | 1.5 GB | 15 GB |
|---|---|---|
| A node returns after 2 minutes: copied, of the changed partitions | 568 of 529 MB, in 28 s | 2.03 of 1.92 GB, in 210 s |
| Its typical CAS p99 in 10 s: while it was down, during the copy, afterwards | 29, 39, 18 ms | 30, 53, 25 ms |
| The worst 10 s of that copy | 63 ms | 128 ms |
| A second replica stops for 10 minutes during the copy, with heaps of 1 GiB | no write refused | writes refused for 121 s, from 86 s after the stop |
| Its highest resident memory; both nodes recovered by themselves | 1.6 GB | 3.2 GB |
| Rebuild beside a drop of 5,000 a second, with both sources paused and one killed: copied | 1.94 GB of at least 1.71, in 70 s | 16.7 of 16.8 GB, in 12 minutes |
| Unthrottled streaming, and the link | 158 and 171 of 338 MB/s | 177 of 486 MB/s |
| Six flipped bits in one file, three of them in its last 1%, with `scrub_interval_ms=20` | 85 rows copied, within 20 s | 113 rows; the last block was found after 119 s |

The flips caused no client error. The rebuilds had errors only at the wipe and while a source was paused or down, when no range had a majority. Their rate was mostly
the quarter of `streaming_bytes_per_second` that a busy node gets, and the large one's load ended a minute before it.

## What failed

**A waiting learner filled its heap.** Drivers send it writes, and it kept their outcomes until it learned the watermark, which only the chunks of a running copy carried.
After four minutes it held 300,000 transactions, and 839,000 writes were refused. It now asks for the watermark, and the same run holds 10,000 and refuses none for memory.
Wrong guess: that the replicas sent it those outcomes. The first regression test wrote through a replica, and passed.

**Barriers grew with the stall.** Without a current majority nothing is evicted, and the copying replica listed all of it in each barrier. Throughput fell to 12,000 operations a second, with a backlog of 45 s.
It now lists only what is above the initiator's completeness. At 600,000 transactions the p99 was 0.2 s in place of 4 s, but that run also had cheaper cache misses.

**A flipped bit outside the data blocks** went unnoticed, and [cost a file or all rows](damaged-table-files.md) at the next start. It still does if it happens while the node is down.

**The preload filled a disk of 24 GB** with 13.7 GB of rows, in one compaction of 9.7 GB. Compactions are now paced by their backlog in bytes.

## Streaming

A session waits for each chunk, and a new node ran one session on each loop: 92 MB/s of a link's 408. All loops also chose the same source. With that fixed, on 2 GB:

| Chunk | Sessions on each loop | MB/s |
|---|---|---|
| 256 KiB | 1 | 79 |
| 2 MiB (commit `33b09535`) | 1 | 98 |
| 2 MiB | 2 | 121 |
| 1 MiB | 2 | 147 |
| **256 KiB** | **4** | 171 |

Wrong guess: larger chunks, which on loopback had given 358 MB/s in place of 251 and 277. A rate above the default now starts more sessions, so the default's [slow start](slow-start.md) is unchanged.
The large copy ran at 200 to 240 MB/s until its first ranges were done, and its mean of 36% of the link **misses the target of half**.

Sending table files whole was not built. Between machines the receiver's process used half of its cores, so CPU time was not the limit. On loopback it is: building files takes 47% of the
receiver's 11 s for each GB, LZ4 included, its loops 30% and the JIT compiler 14%. Whole files would remove most of that. But every flushed file spans all ranges, the source must send the upper
levels with their tombstones, which Java's file reader hides, and the receiver's table index needs every key. Several requests in flight for one range are the cheaper next step.

## What follows for 200 GB

These are computed, for 16 loops, 41 ranges, a heap of 4 GiB and 8,000 writes a second.

| Case | At 200 GB |
|---|---|
| Return | The bytes follow the changed partitions. The time follows the data: 45 minutes at the measured 74 MB/s, or 11 if that scales with the loops. |
| Second outage during it | Memory stays bounded and reads go on. **Writes to those ranges are refused from the sixth minute until their copy ends**, or the replica returns. |
| Rebuild | 50 minutes at the default rate, and 3.3 hours on busy nodes. |
| Scrub | 13 hours a pass for the rows, and about half an hour for the files' indexes. |

Recording changed tokens at the source would not shorten that return much. The fleet's players have 500 KB each, so an outage of six minutes touches about half of a node's partitions.
It would need a record of changed keys, which is a longer history in another form.
