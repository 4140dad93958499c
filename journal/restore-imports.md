# Restores by ingestion

**This design is reverted**, because a restore [lacked rows](bugs/W134-ingested-restore-lacks-rows.md). Its code is in `a4469b24`, `b3b13567` and `76c90071`. No run below read the restored rows back.

A cluster restore ingests sorted files on each replica; `RowImporter` has the argument. After any failure or ring change it commits the rows instead. A table restore always does, because the live archive's log needs them.

Single runs: 1.2 GB, 4,096 ranges, a directory, and three cold nodes that share three CPUs with the command. **The goal of 200 MB/s is missed.**

| | Seconds | CPU seconds of a node |
|---|---|---|
| Archive: transactions; files | 231; 72 | 222; 58 |
| Backup: transactions; files | 116; 96 | 101; 74 |
| Archive into one node with 64 ranges and a heap of 256 MiB | 18 | 28 |
| Base copies, unchanged; `admin backup`, unchanged | 15; 64 | 17; 46 |

## What remains

1. Pause the sweep during a restore. Its deletions invalidate imports.
2. Profile with warm nodes and large ranges. Pack small ranges into one base object and one table file. Sort a long log on disk. Time S3 and table restores.
