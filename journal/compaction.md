# The shape and pace of compaction

## Problem

Tables and journal together wrote more than 7 bytes for each one changed. And a bulk load filled a disk of 24 GB with 13.7 GB of rows: RocksDB merges the files of level 0 with each other while the next
level is busy, so a limit on their number saw no backlog. The next level then grew to half of all data, and each compaction into it rewrote it whole. In another load a node had 14.8 GB of files for 8 GB of rows.

## Shape

`scripts/RowStoreBenchmark.java DIRECTORY 200000 50 online 14` with `patches/level-shapes.patch` and `-Ddrain=true`, in memory, one run each. Every write has an outcome. Space is relative to the rows alone, without those.

| Level-0 files; next level in flushes; ratio | Written by flushes and compactions | Their CPU (µs an operation) | Reads an operation | Peak space |
|---|---|---|---|---|
| 8; 8; 10, as before | 6.3x | 16.7 | 0.82 | 1.35x |
| 16; 12; 10 | 5.6x | 15.2 | 0.91 | 1.38x |
| 16; 12; 5 | 5.1x | 14.1 | 0.93 | 1.47x |
| 24; 18; 4 | 4.4x | 12.8 | 1.06 | 1.55x |
| 24; 36; 5 | 4.6x | 13.5 | 1.13 | 1.59x |

The third shape ran [at 15 GB](large-data.md) and reached 20.5 GB; its targets and one compaction's output add up to 23 GB. The shape that stayed is **12; 9; 7**, between the first and the third.

Tiered compaction through `compactFiles` was estimated to write 3x, and was not built. Its jobs are small only if the files of all levels end at the same keys, and Java can cut them only at a fixed key prefix. One byte gives a
small node hundreds of tiny files for each merge, and a node of a large ring only a few. Each tier is also one more read for a slice.

## Pace

The backlog now counts bytes, in all levels. The rate had started at 16 MiB/s for each loop, whatever the load; it now follows the flushes, so a light load gets a light and steady compaction. Neither was measured alone.

| Change | Before | After | Kept |
|---|---|---|---|
| Direct I/O for compactions (`setUseDirectIoForFlushAndCompaction`), on one of three nodes | 1.59 µs of CPU a row on both others | 1.69 | no |
| Reading each flushed file back into the page cache | | misses no longer look there | removed |
| Files of 12 MiB instead of 48 in the first level, since each copied range of 2 MB rewrote one | | not measured | yes |

## Compression and other shapes

`scripts/RowStoreBenchmark.java DIRECTORY 200000 50 online 10`, with random values, on busy CPUs, one run each.

| Variant | Written by flushes and compactions | Compaction CPU (µs an operation) | Reads an operation | Peak space | Kept |
|---|---|---|---|---|---|
| 12; 9; 7, with LZ4 in the last level | 4.3x | 9.9 | 2.2 | 1.76x | |
| LZ4 in all levels | 3.7x | 10.5 | 2.2 | 1.70x | for compactions; flushes gained 1% |
| A first level of 48 flushes | 6.1x | 15.2 | 2.3 | 1.65x | no |
| Universal compaction, with 25% of extra space | 3.0x | 8.0 | 4.4 | 2.18x | no |

The total with the journal was not measured again in a cluster.
