# X9: The read-ahead of a scan exhausts the heap

- **Found by:** A tester, which is a model, on release 0.5.0.
- **Symptom:** Four scans with a small `LIMIT` stopped their node when rows of 1 MB followed empty ranges.
- **Cause:** A fetch reads up to 512 ranges, and each returns at least one row.
- **Fix:** `ParallelReads` discards results after the first 4 MiB as they arrive, and bounds the snapshot of several partitions in the same way. That alone failed on real nodes: a finished `GroupScan` stayed reachable with its rows while an older read was pending, and now releases them. On six nodes such scans then timed out, since replicas still sent every row, so at most 64 reads are in flight, and none starts once the fetch is full.
- **Tests:** `ScanTest.fetchKeepsOnlyTheFirstLargeRowsOfItsRanges`.
- **Cost:** Discarded rows are read again. A scan of 4,096 empty ranges takes about 64 round trips in a row instead of 11.
- **Timeouts, fixed:** Replicas still sent up to 64 large rows for each fetch, and concurrent scans timed out. Once every node runs 0.6.0, a range that is read ahead returns nothing if it exceeds its limit by 256 KiB (`LargeRowReadTest.readAheadOfAScanFetchesNoLargeRows`). A scan of such rows reads one range for each round trip.
