# W281: a map literal could compute an element twice

- **Found by** a tester (a model), on real nodes of 0.7.0.
- **Symptom.** `m = m + {:source: m[:source] - 10, :target: m[:target] + 10}` with equal keys lost the debit, and created 10 coins.
- **Cause.** Only assignments of the form `m[k] = …` were checked.
- **Fix.** `AssignedElements` also records the computed entries of map literals, at any depth. Other entries still apply in order, so `m = m + :defaults, m['a'] = …` keeps working.
- **Cost.** The check starts once the rolling upgrade is complete, because a replica of 0.7.0 would apply the write.
- **Test.** `EvaluationOrderTest.mapLiteralCannotComputeAnElementTwice`.
