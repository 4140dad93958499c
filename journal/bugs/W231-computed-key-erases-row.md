# W231: an update with a computed key erased the other columns of its row

- **Found by** a tester (a model), on real nodes of 0.7.0.
- **Symptom.** `UPDATE inventory SET equipped = kind, is_used = true WHERE … item = oldest.item`, with a static `equipped`, stored null there and erased the row's other columns. If the statement wrote only static columns, they were computed from an empty row.
- **Cause.** A statement is one mutation for the static row and one for each other row. The static one came first, and read the other row before that was located. The empty result was cached, and the row was then rewritten from it.
- **Fix.** The coordinator marks the mutations of such a statement as one group. `ProgramResolver` locates all rows of a group, evaluates all operands, and only then schedules the writes. Commands of 0.7.0 have no groups, so they run as before on every replica.
- **Cost.** These statements get `Invalid` until the rolling upgrade is complete. All others keep their encoding.
- **Test.** `EvaluationOrderTest.statementReadsOneStateOrWaitsForTheUpgrade`, and the [comparison with an interpreter](../interpreter-comparison.md), which also runs at the feature level of 0.7.0 to check that no such statement passes unmarked.
