# W34: a partition with an empty selection had another status

- **Found by** a tester (a model), on release 0.5.0.
- **Symptom.** A transaction whose `SELECT` had an empty clustering `IN` was `ABORTED` on that partition.
- **Cause.** Tokens came from the selected spans, and there were none.
- **Fix.** The partitions of the `SELECT` add their tokens.
- **Test.** `RequestIdentityTest.partitionWithAnEmptySelectionHasTheStatus`.
- **Cost.** None.
