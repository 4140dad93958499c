# Runs with 15 GB a node

These measure [cheaper misses](cache-misses.md), [home replicas](home-replicas.md) and [compaction](compaction.md), together with all other changes up to `a5307c69`.

## Method

- Two sets, A and B, of three virtual machines with 2 cores and 8 GiB, and a generator of 8 cores that served both at once. No delay was injected. A sync took 0.5 to 2 ms, and a disk made 50,000 to 84,000 reads a second.
- **The machines are slow.** Their network passes through tunnels that took a fifth of their CPUs, and the hypervisor took another 7%. Only ratios carry over.
- 3,650,000 players are 14.6 GB, with `storage_memory_bytes=1430MiB`; 365,000 have `143MiB`. The heap was 2 GiB. `scripts/sample_large_node.py` evicted the table files from the page cache twice a second, and took the counts.
- The load was `bench --skip-preload --distribution sessions --request-ids --concurrency 2048 --direct --sessions 2`. A write changes 255 bytes.
- The versions could not alternate on one data set. B ran 0.4.0 and was then upgraded in place; A ran development versions.
- Every answer was checked, but most runs were ended before their final check, which takes minutes.

The first five runs, of both versions, reported missing players. We had aborted both preloads and resumed them from their counts, but `bench` repeats refused batches only at its end. All 80 logged players were below
those counts. After 15,777 and 30,721 absent players had been written, no run had a wrong answer.

## Results

Set B and one run, unless stated.

| | 0.4.0, 15 GB | Now, 15 GB | 0.4.0, 1.5 GB | Now, 1.5 GB | Now, 1.5 GB in memory |
|---|---|---|---|---|---|
| Peak, thousand ops/s | 28; 31; 31 | 61; on A 52 and 51 | 33 | 47 | 77 |
| Disk reads an operation | 1.0 | 0.5 | 0.9 | 0.5 | |
| Written at peak: journal records, total | 3.2x, 11.3x | 2.0x, 5.7x; on A 2.1x, 7.5x | 3.1x, 13.4x | 2.2x, 7.3x | |
| CAS p50 / p99 at 20,000 ops/s (ms) | 30 / 122 | on A 20 / 71 | 37 / 121 | 21 / 59 | 11 / 36 |
| Resident beyond the heap and the budget (MiB) | 520 to 600 | 370 to 400 | 310 to 320 | 280 | |
| Largest size of the files, over the live rows | | on A 22.2 GB, 1.3x | | 2.5 GB, 1.3x | |
| Restart without load (s) | 6.2 to 7.2 | 4.3 with the cache of `bin/train`; on A 5.6 to 6.6 without | | 4.2 to 4.3 without | |
| Restart at 20,000 ops/s, with that cache (s) | | 14.5 | | 19.4; 18.8 | |

- **The peak doubled, and the goal of three times is missed.** That would be more than these machines do in memory. The nodes were bound by their CPUs, at a sixth of their disks' reads.
- Set A had been written for longest, so its 7.5x is nearest to the steady state, and **above the goal of 7x**. Live rows include an estimated 38 bytes for each outcome.
- The last row is the time until the CQL port opened. The node listened for its peers after 1.8 s, and then waited to catch up. At `cc020190`, which does not wait, one restart on A took **8.1 s** without the JVM cache, against a goal of 5 s.
- A cold cache halves the peak for the first half minute.
- After the upgrade, the first scan of 20 rows on each node took 26 to 30 s at 1.5 GB, because it built [the index](table-scans.md). The medians of 50 were then 44, 38 and 39 ms. On A, at 15 GB, they were 54, 46 and 45 ms.

**Thirty minutes at 20,000 ops/s**, on A, had no error and no wrong answer. CAS p99 was 71 ms and p99.9 133 ms. That is 1.96 times the p99 in memory, which is of two minutes on B, so the margin to the goal of 2x is below the noise.
The disks wrote **10x**: 2.2x of journal records, 1.6x for their rounding to blocks, and 6.2x of tables and file system metadata.

**Expiry did not level off at 15 GB.** `scripts/ScanAndExpiry.java HOST churn 20000 1200` ran on B, whose files then had 18.2 GB. The lowest size in each two minutes rose steadily to 21.5 GB, while 4.9 GB were written.
After 18 minutes a compaction filled one node's disk of 24 GB, and the node stopped. The generator had fallen behind from minute 14. [At 1.5 GB](reclamation.md), before these changes, use had levelled off at twice the live data; that was not repeated.
The likely causes are that the sweep waits until an eighth of the rows are garbage, which took 7 minutes, and that its deletions free nothing until compactions have carried them down. They were not told apart.

## What follows for 200 GB

Computed, for 16 loops and a budget of 20 GB.

| | |
|---|---|
| Memory | Indexes and filters take 3 to 4 GB, and write buffers 1.6 GB. The other 14 GB hold a node's third of the online tenth, which is 8 GB. |
| Disk reads | Unchanged for an operation, since the number of files that a miss reads follows the levels. A node that coordinates 7,000 ops/s makes about 3,500 a second. |
| Bytes written | The rows are 260 flushes instead of 150, which adds about a third of a level: 8x to 9x. |
| Space | The upper levels are a sixth of the last, and one compaction adds 7%. |
| Restart | A loop replays no more than before. The indexes load in the background, for 4 s at 1 GB/s. Misses are slower meanwhile, and the first flush waits. |
| Upgrade | Scans stay slow until the scrub or the sweep has passed once, or a scan has read all rows. |
| Expired rows | The sweep speeds up once they are an eighth of what it reads, so they can take 30 GB. |
