# W54: the late copy of a resent `TRUNCATE` erased acknowledged writes

- **Found by** a tester (a model).
- **Symptom.** The Node.js driver resent an idempotent `TRUNCATE` while one node was paused. That node then ran the first copy, and 100 rows that had been written since were gone.
- **Cause.** Statements on the schema and the roles stored no receipt, as [writes](W2-late-copy-of-a-write.md) do.
- **Fix.** Each first stores one in the metadata partition, and a copy on another connection gets `WriteTimeout`. That partition has 65,536 receipts, which replace each other.
- **Test.** `ResentWriteTest.lateCopyOfASchemaChangeErasesNothing`.
- **Cost.** One more round for each such statement, and a command tag. A resend after a lost response now reports an unknown outcome, even with `IF NOT EXISTS`. So does the retry of a statement that was refused after its receipt was stored.
- **What remains.** Java driver 4 and gocql renew the timestamp, so their copies are not recognized. They resend such a statement only if the application marks it as idempotent.
