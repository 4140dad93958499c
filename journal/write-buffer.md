# Write buffers in place of the overlay and the memtable

## Problem

In release 0.4.0 a write passed through an overlay on the heap, the row cache, a sorted batch and RocksDB's skip list before its flush: 13 of the 50 µs of an
operation. Flushes and compactions ran at full speed on the loops' cores, and indexes and filters were outside the memory budget. The goal was 1.5 µs,
with one write-back cache.

## Method

`scripts/RowStoreBenchmark.java` runs one replica's share of the main job against one loop's storage. CPU is in µs for an operation of the cluster, summed over
three replicas, and the loop's figure includes about 1 µs of the driver and the journal. "Written" is table bytes for each byte changed. The machine was a 32-vCPU
guest with a load average of 30 to 90 from other work. Variants in one row ran at the same time, once unless stated. Counts are reliable; times vary by 30% between rows.

## Design

**Two structures, not one.** A single cache with dirty flags was designed and not built. Its loop must copy every dirty row out, in step with the other loops
so that they share a file. Its dirty blocks cannot be evicted, and a write cannot be refused, so the ring would need a general allocator; and a token with
100,000 outcomes needs a tree anyway. A separate buffer is frozen by swapping two references, after which another thread reads it without a lock. The price is a second
lookup for each write, and a sixth of the memory that holds rows twice.

**A treap for each token**, found by a hash of the token, with overwrites in place. Tokens are sorted only for a scan or a flush.

**One file for all loops.** Files of single loops would overlap, and every miss would probe all of them.

**Pacing, not priorities.** An unprivileged thread cannot leave `SCHED_IDLE` again, so no guard could end its starvation by other processes. Flushes and compactions
sleep after each 64 KiB instead, at a rate that follows their backlog. That was not measured by itself.

## Result

200,000 players.

| | Loop | Writer and flush | Compaction | Lookups | Total | Written | Misses an operation | Peak space |
|---|---|---|---|---|---|---|---|---|
| Zipf, all in memory: 0.4.0 | 4.5 | 4.3 | 2.0 | 0.6 | 11.4 | 1.4x | 0.004 | 1.51x |
| Write buffers, with the first pacer | 3.3 | 0.9 | 1.0 | 0.6 | 5.8 | 0.9x | 0.004 | 1.69x |
| An online tenth, a tenth of the memory: 0.4.0 | 4.5 | 3.5 | 6.7 | 8.2 | 22.8 | 5.7x | 0.27 | 1.23x |
| Write buffers (a later run) | 4.8 | 2.1 | 4.6 | 11.1 | 22.6 | 4.2x | 0.31 | 1.30x |

The goal of 1.5 µs is missed. In a cluster at peak (37.8 µs an operation), hits and writes still took 14% of the samples, and the flush 2.7%. Nearly all of
that waits for memory: about four lines for a cached row, and a path of three to five tree entries for a write. Beyond memory, the cheaper writes are paid for by more misses,
because the cache now gives up the buffers' and the indexes' memory.

## A cluster with ten times more data than memory

`WARM_UP=25 DURATION=20 scripts/large-data run LAUNCHER DIRECTORY 0 20000`: three nodes of two cores on one disk, each with 4.1 GB of rows that 0.4.0 wrote and 390 MiB of
storage memory. The table files were evicted from the page cache twice a second. The load was `--distribution sessions --request-ids`, with no injected delay. The runs alternated in this
order, and 0.5.0 includes the other changes of that hour. Only its last run had the final pacer.

| | Peak, ops/s | CPU there (µs) | Written there: journal, tables | CAS p50 / p99 at 20,000 ops/s (ms) | Resident without the heap (MiB) | Restart (s) |
|---|---|---|---|---|---|---|
| 0.5.0 | 54,400 | 106 | 3.1x, 4.7x | 3.1 / 25 | 641 | 4.3 |
| 0.4.0 | 37,900 | 149 | 3.6x, 7.5x | 2.6 / 10 | 666 | 3.3 |
| 0.5.0 | 45,300 | 126 | 3.1x, 5.8x | 4.4 / 39 | 639 | 4.5 |
| 0.4.0 | 47,900 | 120 | 3.6x, 2.7x | 4.0 / 13 | 673 | 3.9 |
| 0.5.0 | 23,100 | 190 | 3.4x, 1.3x | 2.1 / 8.1 | 635 | 4.0 |
| 0.4.0 | 37,700 | 144 | 3.4x, 5.8x | 10 / 289 | 668 | 6.5 |
| 0.5.0 | 30,400 | 144 | 3.0x, 1.0x | 3.2 / 13 | 636 | 4.8 |

No run had an error or a wrong answer. **They show no gain in peak or p99, and cannot exclude a loss.** Other work shared the disk, and wrote up to 1.5 GB/s during the peak of 23,100.
Twenty seconds are also too few for the tables' bytes; the steady 4.2x from above and the journal's 3.1x make 7.3x, against a target of 7 and 9.3x for 0.4.0. At 20,000 ops/s the rounding of the
journal to blocks adds another 2 to 4x.

In a profile at peak, lookups took 43% of a node's CPU. The row cache had about 250 MiB for an online tenth of 450 MiB. Resident memory was 250 MiB after the start and grew by 384 to 391 MiB.

A node with all rows in memory and a heap of 4 GiB, killed at 70% of peak and without an AOT cache, served after 11.1 s, of which 6.6 s passed before it listened.

Computed for 200 GB and 20 GiB: indexes and filters take about 2 GB of the budget and are read at each start. With 16 loops a flush is at most 768 MiB, so the data is 250 flushes in place of
125, and the tables' bytes rise by part of one more level.

## Changes, each by itself

| Change | Before | After | Kept |
|---|---|---|---|
| Indexes and filters in a block cache of an eighth of the budget (`patches/row-block-cache.patch`), against keeping them all and shrinking the row cache. The first run also lacked the next row. | lookups 22.0 | lookups 8.1 | no cache |
| Reading each flushed file back, because `SstFileWriter` evicts it from the page cache | | not measured alone | yes |
| Loading the whole token at its second miss, cache full | lookups 8.1, 0.277 misses | lookups 14.4, 0.271 misses | no |
| The same with twice the memory | lookups 4.1, 0.126 misses | lookups 4.3, 0.098 misses | no |
| At its first miss (with the block cache) | lookups 22.0, 0.270 misses | lookups 49.9, 0.291 misses | no |
| Applying 32 writes at a time, after overlapped loads of their memory (`patches/row-write-queue.patch`), two runs | loop 2.95; 3.11 | loop 3.04; 3.00 | no |
| The same loads for each batch of the engine's messages (`patches/row-prefetch.patch`), on two of three nodes of one cluster | 1,429 samples | 1,503; 1,528 | no |
| A compaction rate that follows level 0 alone, against one that also doubles every second flush without catching up (separate runs) | space 1.69x, written 3.6x | space 1.23x, written 4.4x | |
| Every eighth flush | | space 1.30x, written 4.2x | yes |

Both forms of prefetching were expected to halve the cost of a write. A guess at the reason: in this guest a miss is mostly a nested page walk, and those overlap little.

## The shape of the levels

100,000 players, 42 MiB, the online tenth, with the first pacer.

| Level-0 files; the next level in flushes; multiplier; flush | Written | Peak space | Reads an operation |
|---|---|---|---|
| 0.4.0 | 6.2x | 1.22x | 0.60 |
| 8; 8; 10; 1/16 of the budget | 3.9x | 1.52x | 0.80 |
| 10; 20; 8; 1/16 | 4.1x | 1.60x | 0.86 |
| 10; 30; 8; 1/16 | 5.1x | 1.62x | 0.86 |
| 16; 32; 6; 1/16 | 4.0x | 1.39x | 0.94 |
| 10; 20; 8; 1/10 | 3.8x | 1.38x | 0.91 |

Larger levels were expected to help, and did not. The first shape stays, with a flush of 1/12. Much of the gain over 0.4.0 is traded for space: a compaction that lags merges more at once.

A flush cannot grow to half of the memory, as a model had suggested, because a restart replays its journal. With 512 MiB of unflushed journal, a node of two cores under load needed
5.3 s from listening to serving, and with 128 MiB 4.5 s. The bound is now 64 MiB for each loop.

## Bugs and wrong guesses

- Each read copies a buffered row out of native memory, where the overlay had shared one array. 300 reads of a row of 3 MB filled the heap within one iteration of the loop. Such
  copies are now limited to 8 MiB between two tasks.
- `bench --workload paged` cost 1.5 times the CPU of 0.4.0, and a third of its profile was in the buffer's trees. Flushing a buffer once writes stop made that 2.1 times,
  and was reverted. The row store received over twice as many reads, because a page above 64 KiB was by then fetched twice.

## Not tried

- With request IDs, the search for each outcome's position in its tree doubles the cost of the buffer, to about 4 µs an operation. A short unordered list for each token would avoid most of it.
- Every replica caches the same rows, because a driver picks any of them. Sending a token's reads to one replica would triple the effective cache.
- A miss costs about as much in the kernel as in RocksDB, mostly for sleeping. Reads could be submitted several at a time.
