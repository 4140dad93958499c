# The change feed

## Problem

An outcome keeps only each key's last write of a batch, so the archive's log alone would merge a hot wallet's debits, and could not delimit a trade.

## Decisions

Only the chosen options were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the records travel | An opaque field of `Effect`, encoded as a last write with an empty key | A new kind of `Write`, which the row store, repairs and backups would all have to skip. |
| The cursor | One cluster time and a schema version. A consumer sorts one period of all its ranges, and shortens the period to fit its memory. | A time for each range, which would cut transactions. The price is that the slowest range sets the delay. |
| A write with a lower timestamp than its `ALTER` | The record names the schema version, whose event then comes first | Ordering by timestamps alone, which loses the new column under clock skew. |

## Measurements

Single runs on a busy machine: three nodes with `--profile small --set history_bytes=1GiB`, a local directory, and `bench --workload trade --players 20000 --distribution uniform --clients 256` for 30 s.

| Figure | Result | Goal |
|---|---|---|
| `rondo changes` into `wc -l`: 592,474 events, three CPUs, 256 MiB of heap, with about 2 s of start-up | 6.4, 6.8 and 7.6 s, or 87,000 a second | 200,000 |
| Delay with `--follow`, of every 100th event | p50 5.7 s, p99 6.7 s | 5 s |

## What remains

1. One thread reads, decodes and formats. Formatting can run in parallel.
2. The delay follows the barriers of quiet ranges, which come every three seconds, and sealing, which comes every second.
3. The cost to the main job is not measured. A record holds the whole previous row, and the engine's memory and transfer estimates do not count it.
4. No test covers `expires`, `obsolete`, `--from`, the feed on S3 or rebased ranges. The simulator checks the records, but does not run the consumer.
5. [U113](bugs/U113-archive-gap-with-a-short-history.md).
6. `ChangeFeedIT.checkGapIsReported` fails: after segments are deleted, the command exits with an error, but does not name them. Probably the gap in the metadata range hides the table, and "no table with cdc = true" goes to `System.err` before the gap is checked.
