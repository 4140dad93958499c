# U261: index queries timed out behind expired entries

- **Found by** a tester (a model).
- **Symptom.** With 300 inserts a second and a TTL of 1 s, 30 to 69% of the queries for that value timed out.
- **Cause.** The unlogged read of the entries counted expired ones toward its limit, and the snapshot did not. So each attempt under a hold started from the wrong rows.
- **Fix.** Once a truncated read has an expired entry, the query reads its entries by a command in each further attempt. Its first snapshot still has the rows of the expired entries, which orders it with them.
- **Cost.** Each such read is a transaction on the value's token.
- **Test.** `IndexSnapshotTest.expiredEntriesDoNotHideTheRowsFromAQueryUnderAHold`.
