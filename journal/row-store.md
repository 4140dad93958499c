# What stands between an event loop and RocksDB

The overlay, the batches and the memtable have since given way to [write buffers](write-buffer.md).

## Problem

The first estimate gave RocksDB 13 of the 30 µs of an operation: 5 µs for a get or put, and 20 µs for a slice. And a loop must
block neither on a miss nor on a write stall.

## Method

A separate driver ran one node's share of the main mix against the storage module alone: every write with two journal
records, and a third of the reads. It used 2 loops, 400,000 players (1.8 GB), 800 MiB of storage memory, Zipf 0.99, and an
open loop at the node's share of 200,000 operations a second. Figures are µs of CPU for each operation, times three for three
nodes; those of the loops include the driver's own work.

The machine was a 32-vCPU AMD EPYC guest with a load average of 15 to 50 from other work. The same code varied by 30% between
runs, so the variants in each row below ran at the same time, once. Trust the direction more than the size.

## Design

**Overlay and merge.** A reader thread could take a RocksDB snapshot, but that takes the database's mutex on the loop, and the
result is too old to cache. Instead the loop merges the result with its overlay when it returns, and keeps writes in the overlay
until older reads have finished. The result is current, so it can be cached without any invalidation protocol.

**A cache outside the heap.** A million players are 21 million rows, too many objects for a collector that must not pause. The
cache is a ring of blocks, one for each token, with an index that forgets. A block also records which gaps between its keys
are empty. One structure thus serves single rows, slices, absent rows, and the head of a queue, whose tombstones are not
scanned again.

**One batch for all loops.** The writer sorts the batch, keeps the last write to each key, and serializes it in Java, so that
it crosses JNI once. These were part of the first version and have no measurement of their own.

## Changes, each by itself

| Change | Before | After | Kept |
|---|---|---|---|
| No block cache; its quarter of the memory goes to the row cache | lookups 8.5, 85% hits | lookups 5.9, 88% hits | yes |
| No in-memory attempt on the loop before each miss | loops 7.6, lookups 6.9 | loops 5.9, lookups 7.9 | for stored keys |
| Huge pages for the row cache (and the driver's heap) | loops 9.4 | loops 7.5 | yes |
| Huge pages for the heap and `malloc` alone | writer 3.2 | writer 3.5 | no |
| Load the whole token at its second miss, cache full | lookups 5.9, 88% hits | lookups 7.5, 88% hits | no |
| Load the whole token at its first miss, 4 GB cache filling, Zipf | lookups 11.0, 23% misses | lookups 10.4, about 11% misses | yes |
| The same, uniform | lookups 21.3, 61% misses | lookups 12.8, about 15% misses | yes |
| Memory-mapped table files | lookups 8.0 | lookups 7.4 | no: a disk error becomes a signal |
| Batches every 100 ms, not 20 ms | writer 4.0, loops 9.4 | writer 3.1, loops 9.7 | no: five times the objects survive a collection |
| No LZ4 in the last level (random values) | compaction 1.7 | compaction 1.5 | no: real values compress |

The attempt on the loop answered only 2% of reads. It stays for absent keys, such as the outcome of a new request, where the
Bloom filters answer. A predictor for each kind of key decides.

## Compaction

Writes alone, 250,000 players, 32 MiB memtables, 40 s, Zipf. The count of rewritten rows does not depend on other load.

| Level-0 files, size of the next level in memtables | Rewrites for each flushed row | CPU | Disk at the end |
|---|---|---|---|
| 4 and 2 (RocksDB's default, scaled) | 2.69 | 2.8 | 1,295 MB |
| **8 and 8** | 1.27 | 1.4 | 1,437 MB |
| 12 and 16 | 0.88 | 0.9 | 1,387 MB |
| Universal compaction, 8 runs | 1.10 | 1.1 | 1,540 MB |

With uniform keys the first two gave 2.98 and 1.93. The runs are short, and the larger settings ended with work deferred, which
flatters them. Twelve files leave little distance to RocksDB's write slowdown at 20, and each miss checks more files. Universal
compaction periodically rewrites all data at once, which needs as much free disk again.

## Wrong guesses and bugs

- The estimate of 5 µs for a get holds for a tight loop. A miss on a reader thread cost 35 to 50 µs, with cold CPU caches and
  two wake-ups. The hit rate matters more than anything that RocksDB's options change.
- A put costs 2.4 µs in a sorted batch, more than half of it in the skip list. Hashed memtables were not tried, because each scan
  would sort the whole memtable.
- `keyMayExist` reports a found, empty value when it stops at an index block that is not cached. The model test caught the wrong
  answer in one run of 60 seeds, after an earlier run of the same seeds had passed. An empty value now counts as unknown.
- A read skipped an interval that the overlay had deleted, and lost the later rows inside it when both left the overlay. It
  now skips only intervals that must stay until the read ends.
