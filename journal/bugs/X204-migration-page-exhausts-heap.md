# X204: one page of a migration exhausted the heap

- **Found by** a model that tested 0.7.0 against Cassandra 5.0.9.
- **Symptom.** A partition of 2,400 rows of 100 KB, among small rows, stopped nodes with a heap of 512 MiB.
- **Cause.** The page size came from the preceding rows, and Cassandra has no limit in bytes. Nothing bounded the number of pages in the heap either.
- **Fix.** The driver discards an answer above 36 MiB, which holds the largest row with its static cells, and the scan asks for fewer rows. A page that arrives takes its bytes from a `ReadBudget` until its rows are stored. If that is full, the page is dropped and fetched again with its share. Reserving 36 MiB before each request would have allowed one request at a time.
- **Cost.** Cassandra still builds the page that is discarded.
- **Test.** `TableCopyTest.largeRowsAfterSmallOnesShrinkThePage` and `pageWaitsForTheBudgetAndReleasesIt`; [`migration_limits.py`](../scripts/migration_limits.py) has rows of 15.6 MB.
