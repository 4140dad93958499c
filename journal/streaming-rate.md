# The rate of streaming to a joiner

## Problem

The target is half of the disk's rate with the throttle off. It is not met, and nothing has been changed yet.

## Measurement

One node with 500,000 `diorama` players and one empty joiner, each with two event loops and 2 GiB of storage memory, on one machine and
one disk, without client load. The joiner copies 2,387 MB in 4,096 ranges. The time runs from the first byte until the ring is stable.
Other work kept the load average at 21 to 69 on 32 cores, so only neighbouring runs can be compared. `dd` with `fdatasync` wrote 0.24 to
2.3 GB/s before and after.

| `max_concurrent_moves` | MB/s in three alternating runs | GB that the joiner wrote |
|---|---|---|
| 128 | 226, 119, 183 | 11.0, 9.1, 9.9 |
| 32 (default) | 180, 114, 92 | 12.6, 11.7, 11.3 |

## Findings

- The first guess was the driver's rounds: one run took 216 epochs at a steady 17 a second, each with at most 32 new copies of 0.6 MB.
  Four times as many copies won every pair, but by 4% to 99%, which is within the noise. The default stays, since its effect on clients
  was not measured.
- The joiner writes 4 to 5 bytes for each byte that it receives: to the journal, in the flush, and in compaction. That alone limits
  streaming to a quarter of the disk's rate. Reaching half needs the rows of a snapshot to be ingested as sorted files, past the journal
  and the memtable.
