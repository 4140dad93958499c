# K7: expiring rows filled the disk

**Found by** a model, [at 15 GB](../large-data.md). It repeats at a tenth of that: three nodes with disks of 2.4 GB, 1.5 GB of live rows and 10,000 expiring keys a second. Two stopped within four minutes.

**Causes.** Nothing slowed writes as the disk filled. Deletions free space only once compactions have carried them down, which only further writes cause. The sweep had one command in flight,
skipped the ranges of a node that was down, and crossed live ranges at 2.5 MiB/s.

**Fix.** Each node measures its [disk pressure](../../docs/operations.md#disk-space) and sends it with its pongs. Coordinators refuse new data while it is high, and the node compacts all levels.
The sweep raises its concurrency until it deletes twice as fast as rows are written, and halves it if a command takes over 250 ms. Growth or pressure starts a pass without pauses.

One run each, on four shared and overloaded CPUs. In the second and third, a patch cut the retention of write receipts from an hour to a minute.

| Load | Before | After |
|---|---|---|
| The above | two nodes stopped | 1.9 GB for six minutes; a third of the inserts refused, and no read or deletion. `DROP TABLE` ended that within 30 s. |
| The same on disks of 3.4 GB | not run | level at 2.1 GB from minute 5 to 9; no error |
| Overwrites of 100,000 keys at full rate, each with a receipt | 45,000 a second; 510 MB after five minutes, rising steadily | 33,000 a second; 100 to 270 MB from minute 3 to 7; no error |
| Other files leave 30 MB on all disks | not run | reads went on, also after a restart; writes resumed with the space |

**What failed.** A full replica first stopped storing for all its ranges if any one could do without it. A tester (a model) showed that two such nodes of five block their common ranges, and that a join of a full cluster deadlocks. It is now decided for each range.
Each removal of damage first aborted all compactions, which delayed reads by a second; `DamagedRowsIT` timed out once. It now aborts them only if the lock stays taken.
Before the limit on its commands' latency, one run of the sweep beside other heavy work had client timeouts; the cause was not isolated.

**A disk that is full alone.** The same tester found that deletions never freed it. Such a replica keeps storing until its margin is used up. After that it cannot apply a deletion, because it would first have to store the writes before it.
It now runs the comparing snapshot, and stores only its deletions (`DeletionSchedule`). The first one marks the range incomplete, like an interrupted snapshot, so the later catch-up compares all rows.
Erasing whole ranges would have given up a third copy even where nothing was deleted. On real nodes, with 1.4 GB of rows and one disk of 1.5 GB, the pressure ended 40 s after `DROP TABLE`, and the node caught up.
The passes run for up to a fifth of the time, at the repair rate, and receive the missing rows only to discard them.
A tester (a model) saw in the code that a range which no source serves kept its pass from ending. After two failed sessions it now waits for the next pass.

**Open.** Under critical pressure, as when other files have filled the disk, there is no space for a deletion or a compaction (`DiskSpaceScenarioTest.deletionReachesTheOnlyCriticalReplica`). Updates that only shrink rows do not reach a suspended replica either.

**Tests.** `FullDiskTest`, `DiskSpaceScenarioTest`, `SweepRateTest` and `DiskSpaceCommandTest`. The simulator injects disk pressure.

**Cost.** A sweep that keeps up takes its share of the peak: about a quarter in that noisy run. The reserve is unusable for rows: with flushes of 48 MiB, a disk of 800 MB took only 200 MB.
Passes after growth read up to five times the size of a bulk load. One message type, `DiskReport`, of version 6.

**In 0.7.0** a `ReserveFile` holds the floor and the journal's margin, and is deleted when free space falls below the floor. A disk that other files have filled is then under high pressure, not critical. `FullDiskTest` shows it. The file counts as free space, so it costs no
capacity. The expected failure remains for a writer that also takes the released space: a process cannot keep space that it has freed, short of a quota.
On three real nodes whose disks another file had filled ([script](../scripts/fill-disks)), 2,000 of 2,000 deletions succeeded, against none before. Reads of expired rows succeeded with both builds.
