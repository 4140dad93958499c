# U22: a paged query of 17 to 64 large rows was refused

- **Found by** a tester (a model), who tried to break the fix of [X10](X10-size-check-exhausts-heap.md).
- **Symptom.** `SELECT ... IN` of 52 rows of 4 MB gets `Invalid`, also with `LIMIT 1` or pages of 5. That is above the documented 192 MiB, but release 0.5.0 serves it.
- **Cause.** `SnapshotReader` fetched every named row, whatever the page needs, and measured them if there were more than 16.
- **Fix.** A fetch takes only a prefix of the rows: see [K8](K8-unmeasured-input.md).
- **Tests.** `InputSizeCheckTest.queryThatNeedsOneOfManyLargeRowsIsServed` and `LargeRowReadTest`.
- **Cost.** The documented limit of one snapshot now also holds for named rows of one partition.
