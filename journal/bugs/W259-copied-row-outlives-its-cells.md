# W259: a copied row that only `UPDATE` created outlives its last cell (open)

- **Found by** a model that tested 0.7.0 against Cassandra 5.0.9.
- **Symptom.** After its last cell is deleted, the row vanishes in Cassandra and remains in Rondo, so `INSERT ... IF NOT EXISTS` does not apply.
- **Cause.** The copy gives each row the marker of an `INSERT`, because it cannot read whether the row has one.
- **Attempts.** A model wrote one row by `INSERT` and one by `UPDATE` to Cassandra 5.0.9, with the same cell and timestamp. `SELECT *`, `JSON`, `DISTINCT`, the key columns alone, `count`, `maxwritetime`, `ttl` and the trace were the same for both, and `writetime` and `ttl` refuse key columns. A marker decides an answer only when its row has no live cell. So a copy that only reads gives both rows the same state, and is wrong for one: without markers, an inserted row would vanish with its last cell, which loses data. The other ways were not tried:
  - `now_in_seconds` of protocol v5 hides only cells that have a TTL.
  - Deleting the cells in Cassandra shows the marker, but destroys the source while other nodes still read it.
  - SSTables and the internode protocol have the marker. Both need Cassandra's storage format and a merge of replicas, and access that a CQL login does not give.
- **Test.** `TableCopyTest.rowThatAnUpdateHasCreatedEndsWithItsLastCell`, which is expected to fail.
