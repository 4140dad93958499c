# The rate of streaming to a joiner

## Problem

The target is half of the disk's rate with the throttle off, and a CAS p99 within 2x of normal with it on. Neither is met.

At first every streamed row went through the journal, the memtable and compaction. The joiner wrote 4 to 5 bytes for each that it
received, and copied 92 to 226 MB/s on a busy machine.

## Design

A snapshot of more than one chunk now goes into sorted files, which RocksDB ingests. The messages are unchanged.

| Question | Rejected | Why | Chosen |
|---|---|---|---|
| Who builds the file? | The source | It serves clients, and the joiner is idle. The simulator would also need a file format. | The receiver, from rows in checksummed frames. |
| Small ranges | A file for every range | 4,096 tiny files, each with its own syncs. | Ranges below one chunk keep the journal. |
| Outcomes during the copy | Send them after all rows | The source's journal must reach back to the start of the copy, hours for a range of 15 GB. | They wait at the receiver for the open file, which ends at 256 MiB of rows or 2 MiB of outcomes. |
| A replay repeats the range's erasure over the file | Flush for every range | Dozens of flushes a second, whose files span the key space. | A new range is not erased. After a real erasure, the file waits for a flush, which has mostly happened. |
| RocksDB loses the end of its manifest | Journal its sequence number | An ingestion without overlap consumes none. | Journal a file number that the store must have reached. |

Wrong guess: the flush moved the store's watermark to the erasure's position plus one, to save a record. The journal starts its replay at
that watermark, so it read from the middle of a record. One simulator seed in 2,000 found it. The first suspect for that seed was another
bug, which a new test then confirmed: a frame's checksum did not cover its salt, so a write torn after the salt revived an old frame.

The simulator's campaigns detect three planted bugs here: no flush, no erasure, and outcomes written before the file.

## Rate

One node with 500,000 `diorama` players and one empty joiner, each with 6 cores, 4 event loops and 2 GiB of storage memory, both just
started, on one disk, without client load. They copy 2.35 GB, timed from the first byte until the ring is stable. `dd` with `fdatasync`
wrote 1.4 GB/s. Written bytes are the kernel's count, which every sync inflates.

| Ranges | Design | MB/s | GB that the joiner wrote | Its CPU seconds, with start-up |
|---|---|---|---|---|
| 256 of 9 MB, alternating | journal | 139, 150, 154 | 7.7 to 8.0 | 83 to 93 |
| | files | 388, 361, 370 | 2.9 | 36 to 38 |
| 256, an earlier commit | files | 305, 321, 302 | 2.0 to 3.1 | 33 to 42 |
| | with `max_concurrent_moves` 128 | 373 | 2.8 | 40 |
| | with the C1 compiler only | 358 | 2.9 | 39 |
| 4,096 of 0.6 MB, one run each | journal | 190 | 14.3 | 44 |
| | files | 133 | 10.3 | 44 |
| | files, with `max_concurrent_moves` 256 | 224 | 7.7 | 41 |

- **Large ranges are bound by the source's CPU.** Its 6 cores were 92% busy: 41% in scans, 32% in the JIT compiler and 21% in the event
  loops. The joiner spent 42% in writing files, a quarter of that in LZ4. Each side handles every row through JNI, at 150 to 200 MB/s per core.
- **Small ranges are bound by the epochs**, 16 a second with at most 32 copies in flight. A file adds two syncs and a wait for the row
  writer to each copy, so files are slower there, though still above the default throttle.
- Next: send whole table files that lie within one range, without parsing them. That needs compaction to cut files at range boundaries.

On separate machines, three sources sent 5.9 GB in ranges of 2.9 MB at 178 MB/s, with the joiner's machine 72% busy.

## Latency

Three nodes of 2 cores with 200,000 players grow to six on one disk, under 6,000 uniform operations a second, with the default throttle.
Figures are the median of each second's CAS p99, over all ranges, from one run each. No request failed.

| Ranges | Move | Before | During | After |
|---|---|---|---|---|
| 4,096, through the journal | 24 s at 19 MB/s per joiner | 15 ms | 73 ms | 12 ms |
| 256, as files | 10 s at 49 MB/s per joiner | 8 ms | 46 ms | 14 ms |

The slower move hurt as much as the faster one, so the byte rate alone is not the cause. Candidates that were not separated: the joiners'
cold JIT compiler on 2 cores, the sync of the cluster state at every epoch, and the shared disk. Next: repeat on a memory file system, and
with joiners that are already warm.

Only receivers were throttled, so nine joiners could take nine times the rate from three sources. The limit now applies to sources too.
Its effect on latency was not measured.

## 300 + 30 nodes on one machine

The first run had 678 driver timeouts in 390,648 requests, within three seconds in which the generator, on the nodes' cores, ran up to 3 s
late. The second did not start: 7 of 300 nodes hung in an endless loop in `Link`. The third, after that fix and with three cores reserved for
the generator, had no error.
