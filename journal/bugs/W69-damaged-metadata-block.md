# W69: one flipped bit in the newest table file cost all rows

- **Found by** a tester (a model), on a real node without other replicas.
- **Symptom.** The start moved the row store to quarantine, and `recover-range` kept 0 of 3,000 rows of the undamaged files.
- **Cause.** The last data block of a flush also holds the store's watermarks and damaged intervals. A running node has them in memory, but a starting one could not read them.
- **Fix.** `rows/METADATA` holds a copy, with a checksum. A start that needs it then removes the block like any other.
  The copy is written after each change of the original, and before anything relies on that change. So it lags only by work that a replay repeats.
- **Rejected.** The previous version in an older file: it can lack damage, and precede the journal's start.
- **Test.** `RowDamageTest.damagedBlockOfTheMetadataCostsItsOwnKeysAndForgetsNoDamage`.
- **What remains.** The copy exists from the first start of 0.6.0. Damage outside the data blocks of a file in level 0 still costs all rows if the node is down.
- **Cost.** A new file, and two syncs for each flush.
