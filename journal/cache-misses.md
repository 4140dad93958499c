# Reading cache misses on the event loops

## Problem

With ten times more data than memory, [write buffers](write-buffer.md) gained nothing over release 0.4.0. RocksDB's lookups took 43% of the CPU: two thread hand-offs, an iterator and JNI calls for
each row, and one blocking read after another. [Another entry](large-data.md) has the machines and the final figures.

## The floor

`scripts/read-cost.c`, on each of six machines. The CPU time is the whole machine's.

| Reads of 4.5 KiB in flight | Thousand reads a second | CPU for a read (µs) |
|---|---|---|
| 1 | 10 to 16 | 24 to 51 |
| 8 | 26 to 46 | 7 to 20 |
| 64 | 50 to 84 | 4 to 9 |
| 64, of 9 KiB | 45 to 75 | 6 to 10 |

A thread that sleeps for each block thus pays five times as much as a batch does.

## Options

Only the last was built.

| Option | Obstacle |
|---|---|
| RocksDB's `multiGet` | It blocks its thread, and serves no slices. |
| Prefetch into the page cache, then call RocksDB on the loop | RocksDB does not tell which blocks it will read. |
| A file format of our own | Needs its own compaction, and a migration. |
| **Read RocksDB's files ourselves** | Depends on its table format, and on three functions that its library exports: the key hash, the checksum and LZ4. |

The library's version is pinned, and `TableLookupTest` fails if a file needs RocksDB. The reader has no sequence numbers: a newer file wins, and a row below a range tombstone is left to RocksDB,
like every damaged block. So damage is still handled in one place.

RocksDB would hold a second copy of all indexes and filters, a sixth of the budget. It now has a small cache for the indexes of its scans, and uses no filter.

Direct reads cannot use the page cache, so the default budget rose from a quarter of the memory to half of what the heap leaves. A token that keeps missing is too large for the row cache, and stays with the threads and the page cache.

## Results

Peak at 15 GB, with a row cache that missed about 0.6 times an operation: 50,000 to 62,000 ops/s in seven intervals, against 27,000 to 35,000 for 0.4.0 on three other machines. **The version just before
this change was not run at that size**; at 4 GB it had been level with 0.4.0.

| Share of a node's CPU samples, one profile each | First version | With the changes below and [home replicas](home-replicas.md) |
|---|---|---|
| Filters and index of a miss | 11% | 3.0% |
| Submitting reads | 12% | 5.4% |
| Completions, with the engine's callbacks | 10% | 5.4% |
| Filters for the outcome of a request ID | 3.7% | 1.5% |

Searching an index from an interpolated position, and overlapping the first probes of all filters, were expected to halve the first and last rows. Measured together, they left the shares at 7.2% against 7.4% and 3.6% against 4.1%, which
is within the noise. The gain in the table is from fewer misses.

## What a miss still reads

- A row costs one read, and another for each false positive of a newer file. An absent outcome costs only false positives: 1% for each of three levels, and 0.1% for a flush.
- **A slice costs one read for each file that has its token**, all in one batch. That includes files with only an outcome of that token. Over the whole mix a miss took 1.5 reads, compactions' included.
- **Plain writes still read their row.** [The row format](row-format.md) has the reason. The read overlaps the vote, and such writes cause about a quarter of the misses, so a merge operator could save an estimated 3% of the CPU. It was not built.
