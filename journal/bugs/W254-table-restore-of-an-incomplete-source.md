# W254: a table was restored from a time within its own restore

- **Found by** a tester (a model), on unchanged nodes of release 0.7.0.
- **Symptom.** The command reported success with 237 of 5,000 rows.
- **Cause.** Only the restore of a cluster checked whether the source was complete.
- **Fix.** `RestoredTables.createTable` refuses a source whose cluster or table was being restored. For an archive of 0.7.0, the latter shows only in the comment.
- **Cost.** None.
- **Test.** `RestoredTablesTest.tableThatWasItselfBeingRestoredIsRefused`.
