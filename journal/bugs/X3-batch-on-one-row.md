# X3: a batch on one row exhausted the heap, or was refused

- **Found by** a model that tested real clusters.
- **Symptom.** 1,000 additions to one set of 20,000 ints stopped all replicas. A valid batch of 200 updates of a 1 MiB row was refused.
- **Cause.** The row was read, measured and decoded once for each statement.
- **Fix.** `WriteCommand` declares each key once, and `InitialRows` loads it once. The encoded targets stay, because results are positional.
- **Test.** `LargeEvaluationTest.batchOnOneRowDecodesAndMeasuresItOnce`.
- **Cost.** A sort of the keys of each command.
