# W86: drivers reported a failed transaction as applied

- **Found by** a tester (a model), on release 0.6.0.
- **Symptom.** `wasApplied()` was true, in the Java driver and in Spring, for a `BEGIN TRANSACTION` whose `IF` was false.
- **Cause.** The result had no `[applied]` column, and drivers take such a result for that of an unconditional write.
- **Fix.** A transaction with an `IF` returns `[applied]` first, in at least one row. The coordinator adds the column from the status
  in the command's result. Commands and stored outcomes are unchanged, so the resend of a request that 0.6.0 ran gets the column too.
- **Prepared statements.** Each result of a transaction describes its columns, so a statement that was prepared on 0.6.0 stays valid.
  Only gocql ignores that description, so it gets another statement ID than from 0.6.0, and prepares again.
- **Tests.** `TransactionTest.appliedColumnAgreesWithTheStatusAndTheData`, `RondoClientTest.takesTheOutcomeOfATransactionFromItsAppliedColumn`.
- **Cost.** One copy of the result. The client libraries save the status query that followed such a transaction.
