# Snapshots of a large partition

## Problem

An aggregate over named partitions is one snapshot, so that `sum(coins)` never sees half of a transfer. The snapshot was a single fetch, which
failed above 128 MiB (U65). The promise had to stay, memory had to be bounded, and the partition may be written all the time.

## Options

| Option | Why not |
|---|---|
| Read page after page, as Cassandra does | A transfer between a row behind the reader and one ahead of it changes the sum. |
| Repeat the pass until the token's frontier has not moved | It never ends on a partition that is written, such as a leaderboard. |
| Hold the token's writes during the pass | A report would stall trades for seconds. |
| Keep the old value of each written row | Replicas write without reading, so they do not have it. |
| Keep partial aggregates for each chunk, and read the changed chunks again | It needs a log of changed keys, mergeable aggregates and groups, and a write rate below the read rate. |
| **A replica keeps a snapshot, and the coordinator reads it in chunks** | Chosen. |

Only the last was built. The others were ruled out by argument.

## Design

1. When a fetch of 8 MiB cannot end a page, `SnapshotStream` sends a `SnapshotQuery` that opens a snapshot. It is an ordinary read up to the point at which
   the replica has applied the dependencies of a majority. A barrier then fixes the time by which all TTLs of the snapshot are judged.
2. The row store creates a RocksDB iterator, which keeps the current files, and copies the partition's entries from the write buffers. A RocksDB
   snapshot would not do, because flushes are ingested without snapshot consistency. Writers do nothing for a snapshot.
3. The handle names the replica and its incarnation. Chunks of 2 MiB come from there alone. If it fails, the client gets `ReadTimeout`.

An event loop holds at most 8 snapshots, whose copies take at most four times the size of a write buffer. Further readers wait until their timeout. A snapshot
expires 12 s after its last read, or after 1 s without any, which is the fate of one that a hedged request opened.
