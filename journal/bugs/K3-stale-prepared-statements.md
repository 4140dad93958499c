# K3: stale prepared statements

- **Found by** the model that wrote the check.
- **Symptom.** A gocql goroutine decodes shifted rows after another has prepared again. An old `INSERT` stores a reinterpreted value once the schema has forgotten the former column.
- **Cause.** The check was kept for each connection; the history is bounded.
- **Fix.** gocql accepts a new ID, so its IDs include a hash of the metadata once a table has changed. Version 1.3.2 sends no name, and is recognized by its handshake.
- **Open.** The forgotten column; no fix was built. Other drivers fail if an ID changes, so the types cannot be added to existing IDs.
- **Test.** `StalePreparedStatementTest.gocqlIsUnpreparedEvenAfterItsConnectionHasPreparedAgain`; `valuesOfAForgottenTypeAreNeverStored` is expected to fail.
- **Cost.** Another nameless driver with gocql's handshake also gets a new ID after `ALTER`.
