# W343: a query by index can omit a row before its own range has seen it expire (open)

- **Found by** the model that fixed W237, by reading. It has not been shown on real nodes.
- **Symptom.** While the times of two ranges differ, a query by a non-unique index omits a row that has just expired, and a later read by key returns it.
- **Cause.** The query includes the row's token only if its first read has the expired entry. A compaction may have removed that, or 512 other entries may precede it.
- **Not built.** The retention of W237 would make each query read and delete up to a day of expired entries of its value. It could skip them if it knew a time that every range has passed, which no coordinator knows today.
- **Test.** `IndexSnapshotTest.queryIsOrderedWithARowWhoseEntryHasExpired` is expected to fail.
