# X1: a copy of a collection to many rows exhausted every replica's heap

- **Found by** two models that tested real clusters.
- **Symptom.** A transaction that copied a 1 MB `LET` list to 8,000 rows stopped all replicas, again at each restart.
- **Cause.** All rows were staged as decoded cells before the limit on written bytes was checked.
- **Fix.** `RowSchedule` groups the operations by row. `StagedWrites` runs them one column at a time, on views of the stored bytes, and stops encoding
  at the limit. It still reports the failure that a sequential run meets first, with the same text, because a replica of an earlier release may
  execute the same command. Once every node runs 0.6.0, a write also has a limit on its steps (`StepCounter`), and a transaction leaves its
  further commands to a later one after 2 million steps. An unexpected exception becomes a constant error.
- **Tests.** `LargeEvaluationTest`. `EvaluatorCompatibilityTest` compares 115,000 generated programs with checksums from release 0.5.0.
- **Cost.** A new command tag, and a new limit: a request of more than 32 million steps, about a second, is refused.
