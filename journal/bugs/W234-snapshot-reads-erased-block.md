# W234: a snapshot read past an erased block

**Found by.** A tester (a model), on real nodes.

**Symptom.** A bit of a table file flipped during several `count(*)` of one large partition. One returned 39,996 of 40,000 rows.

**Cause.** The removal of damage overwrites the block with an empty one, in place. An open snapshot is a RocksDB iterator on that file, and damage was checked only
when it opened. It skipped the block's rows without an error. If the block held tombstones or newer versions, it would have returned deleted or older rows.

**Fix.** Recording a loss closes every snapshot whose interval has a damaged key, under the lock that excludes their reads and before the block is erased. Their reads fail.
A check of the damage at each read would not do: a repair can end the damage before the snapshot reaches the block.

**The other readers of files.** A plain read merges the write buffers since its start, which hold any repair, and checks the damage when it delivers. A read of blocks for a copy
gives up after a flush or a buffered interval deletion, one of which every repair implies. A flush that lists the keys of a deleted interval starts again if the damage has changed.

**Test.** `RowSnapshotTest.snapshotIsLostWithABlockOfItsInterval`, with and without a repair in between.

**Cost.** A count or large page that is running on the damaged partition gets `ReadTimeout`.
