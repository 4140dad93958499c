# W40: An empty page ends the result in stock drivers

- **Found by:** A tester, which is a model.
- **Symptom:** A filtered SELECT over 30 partitions returned 3 of 6 rows, with no error, in the Java and Node.js drivers and in the shell.
- **Cause:** A page ended at the size limit of its snapshot even without a row. Those drivers take an empty page for the end.
- **Fix:** `SnapshotReader` continues after the last key with a new snapshot, until it has a row or the result ends.
- **Tests:** `EmptyPageTest`. A test in `SnapshotTest` required the empty page, and now requires the row.
- **Cost:** A page whose filter matches nothing for 60 s gets `ReadTimeout`, as that of a scan does.
