# Removing a damaged block from RocksDB

## Problem

Release 0.4.0 quarantined a whole node for one flipped bit in a table file. Copying the damaged keys from a peer is not enough: the
block stays in its file, every compaction that includes it fails, and by default the first such failure stops all writes.

## Options

Only the last was built. The others were ruled out from RocksDB's interface, without a measurement.

| Option | Obstacle |
|---|---|
| Cover the keys with a range tombstone | A compaction still reads the block. |
| Delete the file with `deleteFilesInRanges` | It skips level 0. And a file of an upper level spans much of the ring, so one bit would cost most of the node's rows. |
| Copy the good blocks to a new file | Java's file reader hides tombstones, so deleted rows would return. The new file would also need the old one's position among the levels. |
| `RepairDB` | Reads all data with the database closed, and puts every file into level 0. |
| **Overwrite the block with an empty one** | Depends on details of the table format, and on the text of an error. |

The first version wrote zeros, which RocksDB accepts as a block without restart points. It passed 400 seeds, and later killed the test's JVM
with SIGFPE: for such a block a lookup reads an uninitialized pointer. Padding the block with a hash index worked only up to 64 KiB. It now
uses the layout that stores values apart from keys, with no key.

The checksum is XXH3 plus a value derived from the file and the offset. In
place of implementing both, the store writes the block, reads it, and takes the difference from RocksDB's error. The library's version
is pinned, and `RowDamageTest` fails if the text changes.

The lower bound of the lost keys follows the last key that a scan of the file returns. The upper bound comes from bisecting the tokens for
the first seek that passes the block by. With rows of 200 bytes, one flipped bit costs at most 23 rows of its file. The interval also holds the rows of other files, which are many around the
sparse keys of a flush. Those files therefore have an index of whole keys, which ends the interval at the block's last token.

Damage outside the data blocks falls back to deleting the file, and in level 0 to replacing the database. The scrub never found such damage, because RocksDB
reads those parts only when it opens a file, so it waited for the next restart. Of 60 flips there, 38 cost rows. The first remedy opened each file again in turn, and compacted one that failed.
That needs the index in RocksDB's memory, and stopped being reliable when indexes moved to a small cache. The store now compares those parts with its lookups' copy, and writes back what differs.

## What the order must guarantee

- Removing a block uncovers older versions of its keys. The damaged interval is therefore durable first.
- Deleting files can take the store's own metadata with it. A marker file covers that step, and a crash within it costs all rows.
- A deletion that the journal replays repairs nothing. A snapshot's erasure is followed by ingested files, which no replay restores.
- The journal remembers counts and file numbers of the lost store. A generation in their upper bits keeps the next start from
  declaring the same loss again.

`paranoid_checks` is off so that the database opens and takes writes with a damaged file. It then ignores a file without read permission
too, so the store opens every table file itself at the start.
