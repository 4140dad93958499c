# W223: a retry that had waited in the node undid later writes

- **Found by** a tester (a model) on real nodes at `6cec285b`, under queue waits of 300 to 600 ms. It also wrote the test. The simulator's campaigns had not shown it.
- **Symptom.** The speculative copy of a Java batch applied 1.07 s after the batch was acknowledged.
- **Cause.** A retry that cannot be challenged again ran however late it was, unless its connection had been silent. That rule distrusts a delay that is computed from the client's clock, but it also ignored the wait inside the node.
- **Fix.** Such a write carries its time of arrival, and only the delay before that is ignored. If it is overtaken and has waited 250 ms in the node, it gets `WriteTimeout`.
- **Cost.** Under such waits, repeated writes without an ID that merely compete for a row can get that error too.
- **Test.** `ResentWriteTest.retryThatHasWaitedInTheNodeUndoesNothing`.
- **What remains.** A delay in transit counts only if the connection was silent. And a shorter wait is tolerated: after the fix, the [independent check](../independent-check.md) saw two batches apply again 48 and 131 ms after their acknowledgement.
