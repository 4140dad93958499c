# X10: the size check exhausted the heap

- **Found by** a model that tested real clusters.
- **Symptom.** A `SELECT … IN` whose first 1,024 rows were absent, and whose others held 4 GB, stopped its node. So did one of 64 rows of 9 MB, which was not measured.
- **Cause.** `InputSizeCheck` fetched the rows to count them, in rounds that grew whatever their bytes.
- **Fix.** A `SizeQuery` makes the replica count them in chunks of 1 MiB (`ChunkedRead`), up to the limit. A query of more than 16 rows or slices is measured.
- **Test.** `LargeInputIT`.
- **Cost.** One more round trip for a query of 17 to 64 rows or slices, and up to six more for a request of many partitions. A replica of an earlier
  release still sends the rows.
  Such a query is now refused above 192 MiB, even if its page needs few of the rows: [U22](U22-paged-in-of-large-rows.md).
