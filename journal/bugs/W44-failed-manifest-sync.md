# W44: one failed sync of RocksDB's manifest cost a node all its rows

**Found by** a tester (a model), on real nodes with a preloaded library. After the exit and a restart with a working disk, the row store was quarantined, and 0 of 20 acknowledged rows were readable.

**Cause.** When the sync of an ingestion's record fails, RocksDB deletes its link to the file, although the record survives. A missing file of level 0 costs the whole store.

**Fix.** The original is still in `rows/import`, and the next start moves it into place. The first version matched files by size and keys, and relied on RocksDB's check of their unique IDs. A test
then read rows from an abandoned import. So a file's name now gets the store's highest file number just before its ingestion, and it can replace only a newer file.

**Tests.** `FailedIngestionTest` and `RowImportTest.abandonedFileDoesNotReplaceAMissingOneWithEqualSizeAndKeys`.

**Cost.** One rename for each ingested file.
