# Restores by ingestion

A cluster restore ingests sorted files on each replica; `RowImporter` has the argument. After any failure or ring change it commits the rows instead. A table restore always does, because the live archive's log needs them.
The design was reverted once, because it [lost rows](bugs/W134-ingested-restore-lacks-rows.md) and nobody had read the restored rows back.

## Measurements

Single runs with a directory, on three CPUs of a busy machine that the cold nodes shared with the command. `bin/benchmark-restore` runs these steps.

Three nodes, 1.2 GB and 4,096 ranges:

| | Seconds | CPU seconds of a node |
|---|---|---|
| Archive: transactions; files | 231; 72 | 222; 58 |
| Backup: transactions; files | 116; 96 | 101; 74 |
| Archive into one node with 64 ranges and a heap of 256 MiB | 18 | 28 |

One node with three loops, 960 MB of rows, and no limit on the streaming rate:

| Size of a range | Base copies | Restore: writing the rows | Restore: the whole command |
|---|---|---|---|
| 60 MB | 4.9 s, or 199 MB/s | 3.9 s, or 245 MB/s | 7.2 s |
| 0.23 MB | 10.8 s, or 89 MB/s | 11.7 s, or 82 MB/s | 18.8 s |

So the earlier rates of 16 to 25 MB/s came from three nodes on three CPUs, and from a fixed cost of 1.5 to 2 ms for each range: an object or a table file, and its syncs. At 2 TB a node, a range has gigabytes.
After these runs, base copies got 12 threads instead of 4, and the drain 8 requests for each node instead of 4 in all.

On an idle machine, three nodes with eight cores each, 1.9 GB in 64 ranges and default settings, in one run: base copies took 2.0 to 2.7 s on each node (220 to 290 MB/s), and the
whole restore command 7.3 s (260 MB/s on each node). More nodes were not run.

A restore of 478 MB took 8.7 CPU seconds on each of three nodes, and 5.5 to 6.3 on each of six, with their warm-up. All shared three CPUs, so the durations of 12 and 15 s show no scaling.

## Interrupted restores

[`scripts/interrupt-restores.py`](scripts/interrupt-restores.py) ran 20 seeds, each a cluster restore and a table restore of 38 MB into three or four nodes. It killed the command, a node or everything 105 times, and the command resumed 77 times.
Every result equalled the source; the cluster restores were read through each node. The script was not run against the code that had W134.

## Memory

One node with a heap of 256 MiB, 256 MiB for storage and 64 ranges; the command had the same heap. The cluster restore includes the restored table, which is only in the log.

| Rows | Peak resident MiB: load and base copies | Then a table restore | A cluster restore of twice the rows |
|---|---|---|---|
| 121 MB | 543 | 617 | 447 |
| 1,212 MB | 741 | 779 | 490 |

## What remains

1. Pack small ranges into one base object and one table file.
2. Sort a long log on disk. Today a range's log is read again for each part of it that fits the memory.
3. Time S3 on idle CPUs. One node that shared three busy CPUs with SeaweedFS and the command wrote base copies at 94 MB/s, restored a cluster at 66 MB/s, and a table at 16 MB/s, in single runs of 450 to 900 MB.
4. A table restore commits its rows, so it is far below 200 MB/s. It costs the event loops about 20 s of CPU time for each GB and replica. A quarter of that was the recomputing of each command's tokens, which is now done once.
5. Run `scripts/measure-archive` with `rates` on an idle machine. It times S3 and six nodes, and has only been tried with a small data set.
