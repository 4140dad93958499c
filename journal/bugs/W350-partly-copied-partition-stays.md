# W350: a partition that was deleted in Cassandra left its first pages in Rondo

- **Found by** a model that read the code.
- **Symptom.** A row that Rondo cannot store blocks a partition of several pages. The operator deletes the partition in Cassandra, as the manual allows, and the migration completes with the rows of its first pages.
- **Cause.** An import only adds rows, and those before the bad row were stored already.
- **Fix.** A partition that continues on another page is read and converted to its end before any of its rows is stored, so a blocked partition has none. Deleting the stored rows after a failure would race with other nodes that copy the same partition.
- **Cost.** A partition at the end of a page is read twice, and up to one page of it three times. No cursor moves meanwhile, so other nodes also start on a partition that takes over 5 s to read.
- **Test.** `TableCopyTest.partitionThatIsDeletedAfterAnInvalidRowLeavesNoRow`; [`migration_limits.py`](../scripts/migration_limits.py).
