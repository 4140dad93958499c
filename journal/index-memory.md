# Bounding the memory of indexes and filters

## Problem

Every index and filter stayed in memory, whatever the budget. A start read them all, and the first flush waited for that.

## Options

| Option | Result |
|---|---|
| RocksDB's block cache | [Tried earlier](write-buffer.md#changes-each-by-itself): it nearly tripled the cost of lookups. |
| Map them from the files | Not built. A page fault would block an event loop. |
| A cache of index partitions | Not built. Tokens are uniform, so no partition is hotter than another of its level. |
| **Whole files are resident, newest first; the others keep the top level of a partitioned index** | A lookup in another file reads one partition first, on the loop, and has no filter. |

Residency changes by opening a file again and publishing a new set of files, so lookups need no lock. RocksDB itself now opens at most 1,024 files, on demand.

## Result

`scripts/LargeStoreBenchmark.java`, one loop on three busy CPUs, one run each, after evicting the files from the guest's page cache. The values are zeros, so the files have a twentieth of the rows' size, and all of their indexes and filters.

| Rows | Budget (MiB) | Until the first flush (s): before, now | Indexes and filters (MiB) | Reads for a row |
|---|---|---|---|---|
| 10 GB | 3,072 | 1.2, 0.8 | 111, 111 | 1.00, 1.02 |
| 100 GB | 3,072 | 3.6, 1.7 | 1,112, 1,115 | 1.00, 1.02 |
| 10 GB | 256 | 1.0, 0.8 | 111, 112 | 1.00, 1.02 |
| 100 GB | 256 | 3.1, 1.5 | **1,112, 155** | 1.00, 1.90 |

The cost of the second level for a resident lookup was not measured.

## What follows for 2 TB

Computed, for 128 GB of memory and 16 loops.

- Indexes and filters take 22 to 30 GB, of a limit of about 44. Beyond it, a node still needs about 5 KB and two descriptors for each of its 16,000 to 20,000 files.
- **A start still grows with the number of files**, by 0.9 s for 700 here. That would be 19 s on three CPUs, against 52 before; more cores open them in parallel. [A later run](dense-nodes.md#start-time) suggests less.
- Files of 0.6.0 have a flat index, which stays in memory and is read at each start until a compaction rewrites the file.
