# Reclaiming expired rows

[Expiry in compactions](local-expiry.md) has since replaced most of this design.

## Problem

The sweep deleted 64 partitions every 100 ms, each in its own transaction. A few thousand expiring keys a second outran it for good. And
`LIMIT 1` behind a million expired rows skipped all of them every time.

## Options

A compaction filter below a replicated bound costs no transaction and no scan. It was not built. RocksDB's Java interface has no filter callback, and the scrub and
the comparison of a returning replica would have to ignore the same rows. Above all, outcomes must be deleted atomically with their range's
[horizon](request-outcomes.md).

So deletion stays in transactions, with 64 keys or intervals in each. A byte of garbage earns eight bytes of further reading without a pause. The sweep
thus costs nothing extra without garbage, and runs continuously once an eighth of what it reads is garbage.

## Results

`scripts/ScanAndExpiry.java`: three nodes of two loops with 512 MiB of storage memory, 1 ms between zones, 1.5 GB of permanent rows, on shared and overloaded CPUs. One run each.

`churn 20000 1200` writes 20,000 unique keys a second with 200-byte values and a TTL of 10 s, 4.8 GB of values in all.

| Minutes | 0 to 4 | 4 to 8 | 8 to 12 | 12 to 16 | 16 to 20 |
|---|---|---|---|---|---|
| A node's rows on disk, GB | 1.7 to 2.3 | 2.3 to 2.9 | 2.5 to 3.2 | 2.9 to 3.6 | 3.1 to 3.6 |

Disk use levels off after 12 minutes, at about twice the live data. How much of the excess waits for compaction, and how much for the sweep, was not measured.
Neither was the highest rate that the sweep sustains; a node has one of its transactions in flight.

`head 1000000` runs `LIMIT 1` behind a million expired rows of one partition.

| Version | First query | Median |
|---|---|---|
| Release 0.4.0 | 0.9 s | 891 ms |
| The query deletes each fetch of expired rows as an interval | 104 s | |
| Each interval starts where the last one ended | 4.0 s | 18 ms |
| The last fetch's rows are deleted too, after the answer | 3.9 s | 5 ms |

Separate intervals made the first version quadratic: every fetch stepped over all earlier ones. The first query is still four times slower than before, since
each row is read again in its transaction. Its deletions last even if its client times out.
