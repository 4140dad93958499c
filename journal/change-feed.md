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

`bin/benchmark-feed` runs trades among 20,000 players on three nodes with 4,096 ranges and a local directory.

| Version | Machine | `rondo changes` into a pipe, with its start-up | Delay, p50 and p99 |
|---|---|---|---|
| First: one thread | three busy CPUs, 0.6 million events | 87,000 a second | 5.7 and 6.7 s |
| The same | three busy CPUs, one node, 4.6 million events | 117,000 (into `wc`, which counts words too) | |
| Parallel reading, sorting and formatting; less jitter of barriers | three busy CPUs, 1.3 million events | 143,000 to 157,000 | 4.1 and 5.5 s |
| Also sealing twice a second | idle, 2.3 million events; 20 CPUs, and 4 | 289,000 to 320,000; 313,000 | 3.6 and 5.5 s |
| The same, on SeaweedFS | three busy CPUs shared with the store, one node, 1.8 million events | 83,000 to 124,000 | 3.6 and 4.2 s |

The rows differ in more than one change, so they give no gain of each alone. The first figure was mostly start-up and compilation, which take about 9 s of CPU time.
More than four CPUs gain nothing, probably because one thread builds the events and writes the text.
The delay is set by the latest barrier of all ranges, so an archive narrows their jitter: a quiet range's barrier comes after 2.25 to 2.55 s instead of up to 3.75 s. The p99 includes the start of the consumer and of the load.

`bin/benchmark --players 100000 --rtt-ms 1 --train no --jit-seconds 20 load archive` measures the cost at half of peak, on an idle machine with three nodes of four cores and syncs of 0.4 ms:

| Operations a second | Without | Log | Log and feed | Without again |
|---|---|---|---|---|
| 115,000: CPU time of an operation; CAS p99 | 79.8 µs; 18.9 ms | 84.0; 21.1 | 84.8; 19.0 | 81.5; 10.1 |
| 142,000 | 70.1 µs; 13.4 ms | 70.7; 14.3 | 71.5; 21.8 | 69.1; 10.6 |

The CPU time meets its goals of 5% each. **The p99 misses its goal of 1 ms**, by up to 11 ms. The first column may still contain compactions of the closed loop before it.

A [script](scripts/feed-under-truncations.py) replays the feed of a table with an index under concurrent `TRUNCATE` and `ALTER`, and compares it with the table. Two runs, one with clocks 300 ms off, had no difference, and 216 and 172 obsolete events.

## The tail of the delay

The guess above, that start-up caused it, was wrong. The delay was 3.7 s, with spikes to 5.9 s from [lost barriers](bugs/X195-barrier-sent-only-to-initiator.md). With 300 trades a second on three shared CPUs, the p99 was 5.6, 5.6 and 5.8 s before
the fix, and 4.1, 3.8 and 4.0 s after it. The median stayed at 3.5 s.

## Pacing the log

The journal reads, the sealing and the uploads now pause like other background work, until their next pass is due. `scripts/measure-archive DIRECTORY cost` alternated `4e019a32` and `b7e071e5` at 125,000 ops/s, on the idle machine above, with the
archive in memory. Each figure is one run of 12 s; steal time was 0 to 7%.

| | Unpaced | Paced |
|---|---|---|
| CAS p99 without an archive, before and after, ms | 18 and 11; 10 and 10; 12 and 16 | 11 and 9; 11 and 10; 10 and 16 |
| With the log | 24; 14; 18 | 16; 19; 15 |
| With the log and a feed | 21; 15; 15 | 16; 20; 23 |
| CPU time that the log adds | 7; 5; 6% | 5; 9; 6% |

**No gain is established, and the log misses both goals.** A feed adds at most 3% of CPU time. The loops are three quarters busy at this rate, so any further CPU time probably lengthens their queues, in bursts or not.

A profile of one node showed two avoidable costs. Merges decoded the block of a hot range again for each small range in it; large extents now get their own blocks, and the merge thread fell from 1,315 samples to 524. Journal reads repeated
their read-around requests, which fell from 306 samples to 55. These are single runs on shared CPUs, and the table above precedes both changes.

## What remains

1. The log's cost. Merges could copy blocks without decoding them, and the engine could hand over outcomes instead of reading them from the journal. The survey is not paced.
2. A record holds the whole previous row, which [limits a request](bugs/X200-large-deletion-with-a-feed.md).
3. No automated test covers `obsolete`, and only a unit test covers rebased ranges. The simulator checks the records, but does not run the consumer.
4. A consumer far behind reads a block of every range of a merged segment for each batch. That was not timed with a long log. It also keeps the intervals of all retained segments in memory.
