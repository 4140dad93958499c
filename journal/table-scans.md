# Scans that cost their own table

## Problem

Keys start with the token, so all of a player's rows are adjacent, and a scan of one table reads every table. Beside 1.5 GB, a table of 20 rows took
11 s, and migration tools timed out on their own history table.

## Layout or index

`scripts/TableLayouts.java` builds both key orders on RocksDB alone: 200,000 players with a wallet, 20 items and a profile, and two sparse tables,
in rows of 200 bytes. It counts 4 KiB blocks, in a compacted store without a block cache. One run; the counts are exact.

| Operation | Token first, with lists for sparse tables | Table first |
|---|---|---|
| All rows of a player | 2.0 blocks, 23 µs | 4.0 blocks, 37 µs |
| One row | 1.0 | 1.0 |
| Scan of 20 rows | 20 | 2 |
| Scan of 2,000 rows | 2,000 | 112 |
| Scan of the wallets | 240,013 | 11,112 |
| Scan of the items | 240,013 | 210,544 |

Table first wins every scan, by up to 22 times. It doubles the disk reads of loading a player, which is the main job once data exceeds memory. It would also
rewrite all old data, and turn each copy, scrub and drop of a range into a merge over all tables. So it stayed a prototype, and the index was built.
A scan of a narrow table that every player has still reads everything.

## The form of the index

These were compared on paper.

| Option | Why not |
|---|---|
| A stored entry for each table and token | Half as many keys again in every compaction, and no safe moment to remove one. |
| An index beside each table file | Needs no migration, but reads every new file once more, and a scan waits for the files of the last compaction. |
| A file of its own | A truncated or older file would silently hide rows. |
| **Lists in memory, stored by each flush** | Chosen. Dense tables cost one marker, and the lists are atomic with the rows. |

There is no migration step that a crash could interrupt: an index that fails its checksum is unknown, and unknown parts are scanned whole and rebuilt.
The first plan flushed the index before each ingestion of a copied file. That would have let a later deletion overtake the file. The ingestion now
invalidates the stored index until the next flush.

Looking up every write cost about 0.8 µs an operation in the main job's profile, in cache misses. Writes that only replace cached rows now skip the index; the saving was not measured again.

## Results

`scripts/ScanAndExpiry.java HOST fill 1500 scan 20 scan 20000`: three nodes of two loops, 4,096 ranges, 1 ms between zones, 1.5 GB of other rows, on 20 shared CPUs
with a load average above 30.

| Scan | Release 0.4.0 (2 runs) | With the index: median of 50 | First run |
|---|---|---|---|
| 20 rows | 11.3 s | 51, 40 and 36 ms | 256, 90 and 41 ms |
| 20,000 rows | 8.6 s | 137 and 107 ms | 654 and 318 ms |

A fetch that is refused is repeated with a quarter of the read-ahead; the simulator found that a scan could otherwise exceed the limit of requests at every attempt.

## One probe for many ranges

Each range still needs a probe, 512 at a time. A profile of all three nodes during 100 scans of 20 rows decided against one message for many: encoding, framing and dispatching
the probes took 6% of the CPU time, because those of an iteration already share a frame. Listing the active tokens of idle ranges took 16%, in stream pipelines. The rest is spread over
the 4,096 reads, each of which needs its own dependencies and result. Medians of 50 scans, without other tables, one run each on shared CPUs:

| Version | Idle | Beside 30,000 operations a second |
|---|---|---|
| Before | 47 ms | 103 ms |
| **Active tokens from a loop, and none for an idle range** | 26 ms | 90 ms |
| With 4,096 ranges at a time | 18 ms | 96 ms |

The first gain is larger than the profile explains, so part of it is noise. More ranges at a time leave each 1 KiB, so that one wide row discards the whole fetch, and gain nothing under load.
There the target of 50 ms is missed. The time does not depend on the number of round trips; the likely cause, which was not isolated, is that scans are paced as expensive requests.
