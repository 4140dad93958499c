# X9: The read-ahead of a scan exhausts the heap

- **Found by:** A tester, which is a model, on release 0.5.0.
- **Symptom:** Four scans with a small `LIMIT` stopped their node when rows of 1 MB followed empty ranges.
- **Cause:** A fetch reads up to 512 ranges, and each returns at least one row.
- **Fix:** `ParallelReads` discards results after the first 4 MiB as they arrive, and bounds the snapshot of several partitions in the same way. That alone failed on real nodes: a finished `GroupScan` stayed reachable with its rows while an older read was pending, and now releases them.
- **Tests:** `ScanTest.fetchKeepsOnlyTheFirstLargeRowsOfItsRanges`.
- **Cost:** Discarded rows are read again.
