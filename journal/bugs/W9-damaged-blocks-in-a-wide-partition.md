# W9: three damaged blocks made most of a wide partition unreadable

**Found by** a model tester, on real nodes: one flipped bit on each replica, in three different rows, left up to 70% of the partition unreadable.

**Causes.** The damaged interval ran to the end of the block's last token. And a peer refused a whole repair request if any part of it was
damaged there too, so overlapping intervals blocked each other. The simulator's random faults never overlap.

**Fix.** The file's index bounds the interval on both sides. A peer answers with its own damage (`RepairRefusal`), and the replica splits its interval there.

**Tests.** `RowDamageTest.damagedBlockOfAWidePartitionCostsItsOwnKeys`, and `DamageScenarioTest.everyRowThatIsIntactOnALiveReplicaIsRepaired`,
which overlaps random intervals with and without a node down.

**Cost.** One message type, of version 6. An older peer still refuses the whole interval.

**Open.** A block of a flush can span keys whose rows lie intact in other files. Those stay unreadable if such a block is damaged on every replica at once
(`RowDamageTest.intactRowBetweenTheKeysOfADamagedBlockIsReadable`). No replica can tell which keys the lost blocks wrote or deleted, so no slice can be answered. The file's Bloom filter could clear most single keys; that was not tried.
