# W201: `CREATE UNIQUE INDEX` succeeded before it held

- **Found by** a model that read the code. No release had it.
- **Symptom.** On a table that was being migrated, the statement returned at once. A write could then duplicate a copied value, and the later build would remove the index with only a log line.
- **Cause.** The build waits for the end of the copy, and the statement waits only for a running build.
- **Fix.** It is refused until the migration is complete, as constraints are.
- **Test.** `MigrationEditorTest`.
