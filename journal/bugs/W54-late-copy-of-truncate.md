# W54: the late copy of a resent `TRUNCATE` erased acknowledged writes

- **Found by** a tester (a model).
- **Symptom.** The Node.js driver resent an idempotent `TRUNCATE` while one node was paused. That node then ran the first copy, and 100 rows that had been written since were gone.
- **Cause.** Statements on the schema and the roles stored no receipt, as [writes](W2-late-copy-of-a-write.md) do.
- **Fix.** Each attempt stores one in the metadata partition, with the register version on which the change is conditional. Copies are recognized as those of writes are, also with a renewed timestamp.
  A copy that would change nothing succeeds, and two copies on one version race for one CAS. That partition has 65,536 receipts, which replace each other.
- **Tests.** `ResentWriteTest`: `lateCopyOfASchemaChangeErasesNothing`, `lateCopyOfATruncationWithItsOwnTimestampErasesNothing` and those after it.
  On real nodes, with gocql's speculative execution and pauses of 400 ms, 3 of 90 truncations erased later rows before renewed timestamps were recognized, and none of 191 afterwards.
- **Cost.** One more round for each attempt, and a command tag. After a crash of its coordinator, a repetition of the statement by Java driver 4 or gocql can get one `WriteTimeout`.
- **What remains.** The [limits for writes](W2-late-copy-of-a-write.md#what-remains) apply.
