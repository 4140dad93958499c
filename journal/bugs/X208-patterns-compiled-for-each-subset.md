# X208: one batch stopped all replicas while they compiled its patterns

- **Found by** a tester (a model).
- **Symptom.** A batch that named every subset of eight columns with patterns stopped all writes for over 80 s.
- **Cause.** Each subset was its own `RowConstraints`, and compiled its patterns again. RE2/J folds a range one code point at a time, which took 80 ms for each, and nothing counted that.
- **Fix.** A column with a pattern travels alone, so a request carries it once. Replicas cache patterns by their text, which also covers the commands of 0.7.0.
  `RegexpCost` predicts the compilation, and the coordinator limits it for a table and for a request. Counting it at the replicas would have changed the outcome of stored commands.
- **Cost.** Each column with a pattern decodes the written row once more. If a write violates several constraints, the error can name another than before.
- **What remains.** A table of 0.7.0 above the new limit stays writable. A replica compiles each of its patterns at the first write, in up to 0.3 s.
- **Test.** `RegexpsTest`.
