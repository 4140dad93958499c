# W84: a speculative schema change got an error although it had applied

- **Found by** a developer (a model), on real nodes, from an earlier lead.
- **Symptom.** With speculative executions of Java driver 4 and no fault, 30 of 32 `CREATE`, `ALTER` and `DROP` got `AlreadyExists`, `Invalid` or `Unauthorized`. With the driver's schema metadata off, none did.
- **Cause.** A copy's error waited 250 ms after the first response ([W54](W54-late-copy-of-truncate.md)). The driver completes a schema change only after a refresh, which it debounces for a second, and takes any error that arrives meanwhile.
  The copy of a creator's `DROP` did not wait at all: its grant was gone, and the first permission check precedes the receipt.
- **Fix.** The coordinator reports such a response as `PROCESSING` for 1.25 s, and an equal statement that would fail or change the schema waits for that. The denial of a `DROP` passes the same guard. Afterwards 32 of 32 succeeded.
- **Test.** `ResentMetadataTest.errorOfACopyDoesNotOvertakeTheSchemaRefreshOfTheDriver`.
- **Cost.** If a Java session repeats a schema change within 1.5 s of its response, it waits for the rest of that time, unless it succeeds without a change. A denied `DROP` takes one more round.
- **What remains.** A refresh can take longer: with a longer `debouncer.window`, while other schema changes keep extending it, or while nodes disagree on the schema.
