# X2: rows of small elements exhausted every replica's heap

- **Found by** a model that tested real clusters.
- **Symptom.** An UPDATE of one int in 1,000 rows with lists of 65,535 booleans stopped all replicas, again at each restart.
- **Cause.** Every row was decoded at the start, to 20 to 30 times its stored size. A SELECT and the sweeper decoded whole rows too.
- **Fix.** `StoredRow` keeps only its first cells decoded, and a sparse index of the others. `RowEncoder` writes a row in segments. A command loads
  a row at its first use. See also [X1](X1-copy-exhausts-heap.md).
- **Tests.** `LargeEvaluationTest.rowsAfterTheSizeLimitAreNotDecoded` and `largestRowsOfSmallElementsAreWithinTheStepLimit`.
- **Cost.** Cells after the 1,100th of a row are parsed again on each access.
