# W14: `SELECT *` prepared during `ALTER` returned shifted columns

- **Found by** a model that tested real clusters.
- **Symptom.** The Java driver prepared on a node with the new schema, and decoded the rows of a node with the old one by that metadata.
- **Cause.** A node omitted the metadata if it knew of no change to the table.
- **Fix.** It omits it only if no later schema can give the same ID other columns: a `SELECT` with markers that names its columns, none of a user-defined type. gocql ignores sent metadata, but prepares on each node.
- **Test.** `StalePreparedStatementTest.selectAllDescribesItsColumnsBecauseTheClientMayKnowANewerSchema`.
- **Cost.** All other results carry their column names and types. The effect on throughput was not measured.
