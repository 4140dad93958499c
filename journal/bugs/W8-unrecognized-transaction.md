# W8: `rondo-client` reported a failed transaction as applied

- **Found by** a tester (a model), on release 0.5.0.
- **Symptom.** `applied()` was true for a `BEGIN TRANSACTION` whose `IF` was false, if its text started with a byte-order mark.
- **Cause.** The client queried the status only for text that it recognized as a transaction, and its whitespace lacked a character that the server skips.
- **Fix.** The default is reversed: only a recognized `INSERT`, `UPDATE`, `DELETE` or batch skips the status query.
- **Test.** `RondoClientTest.queriesTheStatusOfAnyTextButAPlainWrite`.
- **Cost.** None.
