# Streaming the blocks of table files

## Problem

Replacing 2 TB in an hour needs 560 MB/s from two sources that serve clients. A source read each row through RocksDB, and encoded it on an event loop. The default rate was 64 MiB/s.

## Options

| Option | Result |
|---|---|
| Send and ingest whole files | Not built. Only the last level's files lie within a range, and only in large ranges. The others would still need a merge, the source would have to keep them for the whole copy, and no other source could continue it. |
| **Send each file's stored blocks for the next MiB of keys; the receiver merges them** | The source makes one read for each file, checks the checksums, and decodes only the blocks at the ends. Chunks stay independent. |
| The receiver also writes unchanged blocks as they are | Not built: it needs a writer for RocksDB's format. RocksDB's writer takes 77% of the import threads' time, and LZ4 in it 21%. |

A chunk falls back to rows if it meets a deleted interval, damage or a flush, or if the receiver has rows there. A range's first chunk is always rows, so a small range needs no file.

**Outcomes ahead of the cursor store no rows**, because those arrive later anyway. Stored, they would overlap every later file, which RocksDB would then put into level 0. That was not measured alone.

The default rate is now 64 MiB/s for each event loop, up to 640.

## Result

`bin/benchmark-catch-up stream` and the same steps on a settled cluster, without load or throttle. **All three nodes shared three busy CPUs**, and the sources' files were in the page cache.

| | MB/s of stored bytes | CPU seconds of both sources | Of the new receiver |
|---|---|---|---|
| Rows, 1.2 GB just after the preload, one run | 76 | 27.7 | 18.6 |
| Blocks, the same | 112 | 18.1 | 13.6 |
| Blocks, 1.6 GB settled, three runs | 225; 229; 247 | 6.2; 5.7; 4.8 | 14.8; 16.3; 13.8 |

The first two rows include the sources' compactions. Computed from the third, 560 MB/s takes one core of each source and 3.5 of the receiver's warm ones. Under load the background budget leaves each of 16 import threads at
least a fifth of a core, which gives about 700 MB/s.

In one `remove` run with nine nodes, the two other nodes of the dead one's zone each copied 28 MB, within the same 2 s. That is too short for the script to time. A range still has only two sources,
and in equal zones those are the same two nodes for all of a node's ranges, so their rate bounds the repair.

## Not shown

[Later runs on quiet cores](dense-nodes.md#rebuilds) missed both goals.

**500 MB/s, and a CAS p99 within twice the normal one, were not measured on quiet cores.** One `replace` run on the three shared CPUs, at 1,500 operations a second, copied 55 MB/s, and the p99 rose from 24 to 90 ms.
Nor was the default of 4,096 ranges timed, where [epochs bound the rate](streaming-rate.md) of small data. This is the run that is due, on 32 cores:

```sh
export PLAYERS=1000000 RANGES=64 LOOPS=8
taskset -c 24-31 bin/benchmark-catch-up preload /data/players 127.0.10.1 --cpus-per-node 8 --set storage_memory_bytes=2GiB
PRELOADED=/data/players RATE=60000 OUTAGE_SECONDS=40 taskset -c 24-31 bin/benchmark-catch-up replace /data/run 127.0.10.1
```
