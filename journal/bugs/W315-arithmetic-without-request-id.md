# W315: arithmetic in a TTL or a key, and negation, needed no request ID

- **Found by** a tester (a model), as a lead from reading. The developer (a model) confirmed it in a unit test, and found the negation.
- **Symptom.** `INSERT INTO ledger … VALUES (last.sequence + 1)`, `USING TTL ttl(v) + 60` and `SET v = -v` ran without an ID, so only the check for copies kept a resend from applying twice.
- **Cause.** Only the binary operators in an assigned value were counted.
- **Fix.** Every operator on a stored value counts, in any value, key or TTL of a write, except in a table of counters.
- **Cost.** Such statements get `Invalid` without an ID, as the documentation already said.
- **Test.** `EvaluationOrderTest.arithmeticInAnyPartOfAWriteNeedsARequestId`.
