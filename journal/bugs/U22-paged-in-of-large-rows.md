# U22: a paged query of 17 to 64 large rows is refused

- **Found by** a tester (a model), who tried to break the fix of [X10](X10-size-check-exhausts-heap.md).
- **Symptom.** `SELECT ... IN` of 52 rows of 4 MB gets `Invalid`, also with `LIMIT 1` or pages of 5. That is above the documented 192 MiB, but release 0.5.0 serves it.
- **Cause.** `SnapshotReader` fetches every named row, whatever the page needs, and now measures them if there are more than 16.
- **Fix.** Not tried. Without the measurement, X10 returns. The reader could fetch only a prefix of the rows.
- **Test.** `InputSizeCheckTest.queryThatNeedsOneOfManyLargeRowsIsServed`, expected to fail.
