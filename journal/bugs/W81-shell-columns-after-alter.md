# W81: the shell printed values under the wrong columns

- **Found by** a tester (a model). Release 0.5.0 has it too.
- **Symptom.** `ALTER TABLE ADD` ran during a paged `SELECT *`. 7,000 of 12,000 rows showed their coins as gems.
- **Cause.** The shell took names and types from the first page, and read later pages by index. An export did so with types, and threw once a user-defined type had gained a field.
- **Fix.** Each row is formatted by its own page's columns. Other names start a new table.
- **Tests.** `printsEachPageUnderItsOwnColumns` and `exportsEachPageWithItsOwnTypes` in `ConcurrentChangesIT`.
- **Cost.** One small object for each value.
