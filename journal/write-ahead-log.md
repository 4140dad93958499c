# The journal's layout and its way to the disk

## Problem

Every vote waits for a sync, so the sync is in the latency of each CAS. It also costs 50 to 100 µs of CPU on the test
machine, several times the budget of a whole operation. And recovery must tell a torn write, which is normal, from damage,
after which the node must not vote.

[A later entry](direct-journal.md) revisits the next two sections.

## One log for all loops

A log for each loop would need a sync for each loop. At 60 µs a sync and 5,000 syncs a second, one busy log already takes 30%
of a core. That estimate decided it; a log for each loop was not built.

## How to write

A C program made 1,200 synced writes to one file, twice for each method. Machine: 32-vCPU AMD EPYC guest, ext4 on a virtual
disk, shared with other load. Times are in µs, for both runs.

| Method | 1 KB: p50 | p99 | CPU | 24 KB: p50 | p99 | CPU |
|---|---|---|---|---|---|---|
| Append, `fdatasync` | 222, 224 | 497, 478 | 107, 108 | 377, 382 | 552, 668 | 168, 169 |
| Overwrite, `fdatasync` | 148, 149 | 300, 279 | 65, 64 | 159, 158 | 273, 345 | 65, 66 |
| Overwrite, `O_DIRECT`, `fdatasync` | 134, 138 | 257, 271 | 51, 52 | 156, 143 | 300, 334 | 58, 56 |
| Overwrite, `O_DIRECT` and `O_DSYNC` | 132, 142 | 247, 265 | 51, 55 | 155, 154 | 293, 293 | 58, 58 |

Overwriting preallocated files gains 75 to 220 µs of latency and 40 to 100 µs of CPU for each sync. `O_DIRECT` would gain
about 10 µs more of each. It lost because catch-up reads single records scattered over the log, and a restart reads all of
it: without the page cache each of those reads goes to the disk.

Wrong guess: that filling a file in large writes would create large page cache folios, and slow the small overwrites. Filling
in 4 KiB writes made no difference (143 and 149 µs against 148 and 149).

## Torn or damaged

Only one frame is unsynced at any time. So an invalid frame is damage if any valid frame follows it. The other rules come
from cases that this one misses:

| Case | Rule |
|---|---|
| A reused file holds old valid frames, or a value imitates a frame | Frames start with a random salt that changes with each use. |
| A torn frame is completed by later writes at the same offset | Each start continues in another segment. |
| The last frames of a segment are lost | Each frame holds the sum of all positions, and the manifest holds synced positions. |
| The very last frame is damaged | An empty frame follows after 100 ms of idleness. |
| A failed sync left a frame in the page cache, marked clean | Recovery writes the last frame again before it syncs. |

The random crash test found one more: a frame that extended its file lost only its padding, passed recovery, and then failed
the replay at the end of the file.

## The durable offset

The first idea was the segment number and the file offset. It jumps at each start, so a restored old disk would soon report
more than peers had seen of the lost one. The sum of the loops' positions rises only with records.

## Deleting segments

Deleting oldest first lets the last checkpoint of an idle loop retain the whole log. The manifest therefore lists the
segments, and any of them can go. The same list holds the spare segments in advance, so moving to the next segment needs no
file system operation on the commit path.

The simulator found that a release which overlapped a read never freed its segments on an idle node, in about one seed of
10,000. The end of a read now triggers maintenance.

## Restart time

A flush is forced only when released segments reach four memtables, because smaller flushes mean more compaction. The price
is a longer replay. One node with 4 loops was killed under writes, with 609 MB of segments. The replay took about 1 s of CPU
on each loop, and the main thread, JVM start included, 1.9 s. It served after 7.7 s, at a load average of 43 with the node
confined to 16 cores; an earlier run at a load average of 75 took 17 s. Neither shows the goal of 5 s, which needs a quiet
machine. If it is missed there, lower `UNFLUSHED_MEMTABLES`.
