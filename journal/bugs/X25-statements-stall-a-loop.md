# X25: Three kinds of statement stall an event loop

- **Found by:** The generator of `StatementLimitsIT`, which a model wrote.
- **Symptom:** A burst of 6 KB statements with nested subscripts blocked a node for 26 s, lists of empty values of a type with 2,000 fields blocked its long statements for 16 s, and 50,000 filters in the SELECT of a transaction blocked a loop for 6 s.
- **Cause:** The grammar needed a lookahead across the content of each subscript. Each absent field was padded with a null. The result of a transaction was always computed on a loop.
- **Fix:** The rule has a common prefix, validation and ordering skip absent fields, and a long computation of a result moves to the threads for those.
- **Tests:** `PredictionCacheTest.subscriptNeedsNoLookaheadAcrossItsContent`, `OrderedEncodingTest.absentFieldsCostNoMemory`, `StatementExpansionTest.longFilterOfATransactionLeavesTheEventLoop`.
- **Cost:** None.
