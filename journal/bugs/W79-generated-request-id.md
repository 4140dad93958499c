# W79: a resent write with `USING REQUEST_ID now()` applied twice

- **Found by** a tester (a model).
- **Symptom.** After the kill of a node, rows that the Python driver incremented had more increments than calls.
- **Cause.** Each coordinator generated its own ID, and a write with an ID stored no [receipt](W2-late-copy-of-a-write.md).
- **Fix.** If the ID is the result of `now()` or `uuid()`, the write stores a receipt instead of an outcome, which no client could ask for. It counts as not repeatable,
  so a copy gets `WriteTimeout`.
- **Rejected on paper.** An ID that is derived from the driver's timestamp would acknowledge one of two processes' equal updates in one microsecond without applying it.
- **Test.** `ResentWriteTest.updateWithAGeneratedRequestIdThatPythonResendsAppliesOnce`.
- **What remains.** The gaps of [any receipt](W2-late-copy-of-a-write.md#what-remains), and [of a counter's](W64-resent-counter-update.md).
  A second tester (a model) got 199 increments from 100 speculative calls of gocql that were marked as idempotent.
- **Derived IDs.** That tester also applied `REQUEST_ID minTimeuuid(currentTimestamp())` twice. A write whose ID is computed from any volatile call, at any depth, now gets `Invalid`
  (`updateWithARequestIdFromTheTimeIsRefused`), although earlier releases accepted it. Two designs were rejected on paper. With a receipt instead of the outcome, a client that computes the same ID
  would be told `ABORTED` for an applied write. With both, two calls in one millisecond would still share an ID, and the second would be acknowledged without being applied.
- **Cost.** Of two Python processes that send the same statement in one microsecond, one can get `WriteTimeout`: 99 of 48,000 calls from four processes on one row. Repeated writes of Java and gocql take up to three times as long.
