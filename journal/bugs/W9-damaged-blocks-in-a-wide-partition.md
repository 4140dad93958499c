# W9: three damaged blocks made most of a wide partition unreadable

**Found by** a model tester, on real nodes: one flipped bit on each replica, in three different rows, left up to 70% of the partition unreadable.

**Causes.** The damaged interval ran to the end of the block's last token. And a peer refused a whole repair request if any part of it was
damaged there too, so overlapping intervals blocked each other. The simulator's random faults never overlap.

**Fix.** The file's index bounds the interval on both sides. A peer answers with its own damage (`RepairRefusal`), and the replica splits its interval there.

**Tests.** `RowDamageTest.damagedBlockOfAWidePartitionCostsItsOwnKeys`, and `DamageScenarioTest.everyRowThatIsIntactOnALiveReplicaIsRepaired`,
which overlaps random intervals with and without a node down.

**Cost.** One message type, of version 6. An older peer still refuses the whole interval.

**Rows between the keys of a block.** A block of a flush spans keys whose rows lie intact in other files. They were unreadable if such a block was damaged on every replica at once.
The node now keeps a copy of the file's Bloom filter until the repair, and serves each single key that it excludes (`RowDamageTest.intactRowBetweenTheKeysOfADamagedBlockIsReadable`).
Taking those keys out of the damage instead would have split one repair into thousands. It costs a file for each block, and up to about 32 MiB of heap.

**`recover-range` deleted those rows too,** since it deleted the whole interval. `RowSalvage` now rewrites it in chunks, with each row that the filter excludes
(`DamageScenarioTest.forcedRecovery…`). Only clearing the damage would have revived older versions. The progress is not durable, so a restart needs the command again.
On real nodes, one damaged block then cost 7 of 6,000 rows instead of 752.

**Open.** No replica can list the keys that the lost blocks wrote, so no slice over them can be answered (`RowDamageTest.sliceBetweenTheKeysOfADamagedBlockIsReadable`).
Where two damaged blocks of one node overlap, neither filter is kept. About 1% of the intact keys match the filter; they are unreadable, and `recover-range` deletes them.

## In 0.7.0 `recover-range` exports them

A readable row whose key matches the filter, or has none, is either current or an older version of a lost write. Keeping it could duplicate an item, and deleting it could lose one. The survivor now writes it to a CQL script, syncs that, and then deletes it.

| Choice | Reason |
|---|---|
| The survivor exports, not the command | Damage that is found between an export by the command and the loss would be deleted unexported. |
| CQL, not CSV | It keeps the TTL of each cell, counters and absent row markers, and its condition spares newer rows. |
| Intervals without a filter are no longer deleted at once | They need the export too. So a restart now interrupts them as well, except in the metadata range. |

The command also erased every copy but the survivor's, such as a joiner's or that of a second survivor of five. It now first compares those by digests, and their holders export the differences. The range has no majority, so no new write commits meanwhile.

**Tests.** `DamageScenarioTest.forcedRecovery…`, `RowScriptTest`, `DamagedRowsIT.versionsBehindADamagedBlock…` and `rowsOfAnErasedCopy…`. Slices over damaged keys still fail until the command has run.
