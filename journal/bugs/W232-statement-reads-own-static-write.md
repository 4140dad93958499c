# W232: a statement read the static column that it had just written

- **Found by** a tester (a model), on real nodes of 0.7.0.
- **Symptom.** After another write of the request, `SET equipped = stored, stored = equipped` turned (shield, sword) into (sword, sword).
- **Cause.** A read after `n` mutations applied every action that had been scheduled on its row, which included the static mutation of its own statement.
- **Fix.** That of [W231](W231-computed-key-erases-row.md).
- **Cost.** The same.
- **Test.** `EvaluationOrderTest.statementReadsOneStateOrWaitsForTheUpgrade`.
