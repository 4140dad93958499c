# Comparing only the tokens that changed

## Problem

A replica that its peers' journals no longer reached [compared all of its rows](catch-up.md#copying-only-what-changed). The goal is that a change to 1% of the data costs under 5% of it.

## Options

Only the first was built. The figures for the others are computed, for 2 TB, players of 500 KB, and an hour at 80,000 writes a second.

| Option | Reads | Against |
|---|---|---|
| **Peers record the changed tokens on the heap** | Each changed partition, on both sides | One changed row costs its partition, so the online tenth costs 10% or more. A restart of the source loses the record. |
| They record the changed keys | 100 million random blocks, or 20% | Gigabytes of heap |
| A longer history | The journal of that hour | 16 bytes of heap for each transaction, and a restart replays it all |
| RocksDB's sequence numbers | The upper levels, or 16% | The last level drops them, and the tombstones |
| Peers keep their flushed files, and send them as [blocks](block-streaming.md) | 3.6%, on the source alone | Needs the tokens too, for the seconds before the first kept file, and its own disk budget. It is the next step for large players. |

Recording starts when the history's limit passes a replica, and ends when all replicas are complete again. A source that falls behind or is forced discards its record.

## Result

`CHANGED_PERCENT=1 PLAYERS=100000 RATE=2000 OUTAGE_SECONDS=50 bin/benchmark-catch-up return DIRECTORY ADDRESS --set history_bytes=8MiB`, one run each. Three nodes and the generator shared three busy CPUs.

| | Compared | Copied | Time | CAS p99 before the restart, and during the copy |
|---|---|---|---|---|
| Before | 479 MB | 5.8 MB | 8.7 s | 7 ms, 70 ms |
| Now | 5.1 MB | 5.8 MB | 0.4 s | 26 ms, 78 ms |

Wrong guess: that this change had raised the p99 to 69 ms in its first run. The earlier code does the same, probably because a cold JVM starts on those CPUs.
