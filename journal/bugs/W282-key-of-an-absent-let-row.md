# W282: an absent LET row showed its partition key

- **Found by** the [comparison with an interpreter](../interpreter-comparison.md), and independently a tester (a model) on real nodes of 0.7.0.
- **Symptom.** `SELECT r.player` gave the key of a row that did not exist, if the partition had a static value. In a condition, or beside an expression, it was null.
- **Cause.** The coordinator formats plain references from a view, which took the key from the static row.
- **Fix.** A key column of an absent row is null.
- **Cost.** None.
- **Test.** `EvaluationOrderTest.absentLetRowHasNoKeyBesideAStaticRow`.
