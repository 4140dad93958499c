# X11: Selectors copy a large column thousands of times

- **Found by:** A tester, which is a model, on release 0.5.0.
- **Symptom:** A 4 MB column, named 2,000 times in a list literal or in `max()`, stopped the node. The SELECT of a transaction had the same defect.
- **Cause:** Only the finished row was measured.
- **Fix:** `Bindings` counts the values that are in use, and each literal and aggregate checks its size as it grows. A total of all evaluated bytes would have refused a hundred `count(v)`, which need no memory. `WorkingMemory` bounds all statements of a node together.
- **Tests:** `StatementExpansionTest.copiesOfALargeColumnAreRefusedAtTheirLimit`, `WorkingMemoryTest`.
- **Cost:** A computed value is limited to 16 MiB. Concurrent statements that expand to an eighth of the heap get `Overloaded`.

**Regression, fixed.** The result of an applied transaction competed for working memory, and became a `WriteTimeout`. A tester (a model) found it.
Its stored rows now count as reserved: `StatementExpansionTest.appliedTransactionIsAnsweredWhileOtherStatementsHoldTheWorkingMemory`.
