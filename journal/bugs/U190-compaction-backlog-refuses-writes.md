# U190: a backlog of compaction refuses writes

**Open.** Found by the [runs with rows of 16 times the memory](../dense-nodes.md), in a closed loop of 2,048 requests. Flushes wait at a backlog of 32, and writes then get `Overloaded` after a second.

- After `storage_memory_bytes` fell from 3,000 to 357 MiB beside 5.2 GB of rows, 7% of the requests failed, and the peak was 12,000 ops/s. Level 0 had two files, while compactions rewrote the lower levels.
  The likely cause is that the backlog counts their excess over the new targets, in flushes that are now smaller. A minute later, 25,200 ops/s had no error.
- With 35 MiB beside 0.54 GB, level 0 reached 32 files on a saturated disk, and 0.2% failed.

No fix was tried. Slowing writes gradually would avoid the errors of a closed loop.
