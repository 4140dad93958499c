# K3: stale prepared statements

- **Found by** the model that wrote the check.
- **Symptom.** A gocql goroutine decodes shifted rows after another has prepared again. An old `INSERT` stores a reinterpreted value once the schema has forgotten the former column.
- **Cause.** The check was kept for each connection; the history is bounded.
- **Fix.** gocql accepts a new ID, so its IDs include a hash of the metadata once a table has changed. Version 1.3.2 sends no name, and is recognized by its handshake.
  The history no longer evicts a name on which a live ID depends. It evicts the others with all of their types, and adds them to a Bloom filter. A column that is created under such a name counts as retyped.
- **Limit.** What 0.4.0 dropped or 0.5.0 evicted was never recorded.
- **Test.** `StalePreparedStatementTest.gocqlIsUnpreparedEvenAfterItsConnectionHasPreparedAgain`, `valuesOfAForgottenTypeAreNeverStored`, `evictionChangesNoIdOfARetypedColumn` and `forgottenTypesOfTheSameNameHaveDifferentIds`.
- **Cost.** Another nameless driver with gocql's handshake also gets a new ID after `ALTER`. Statements from before an eviction must be prepared in a new session even if the type is the same. The filter takes 16 KiB, and the former types of live columns count towards the size limit of the schema.
