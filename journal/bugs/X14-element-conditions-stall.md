# X14: conditions on map entries stalled all nodes

- **Found by** a model that tested real clusters.
- **Symptom.** One write with 5,000 conditions on entries of a large map stopped unrelated writes for 34 to 102 s.
- **Cause.** Each condition serialized the map, parsed it again and searched it linearly. So did `CONTAINS` and each `LET` reference.
- **Fix.** `ElementCells` finds an element by binary search in the stored bytes. A frozen value is indexed once. Additions to a set or map are merged in
  one pass. What stays linear, such as `CONTAINS` on a list, counts towards the step limit of [X1](X1-copy-exhausts-heap.md).
- **Tests.** `LargeEvaluationTest.conditionOnAnElementDoesNotCopyItsCollection` and `requestAboveTheStepLimitIsNotApplied`.
- **Cost.** The step limit applies only once every node runs 0.6.0.

**Regression, fixed.** Any value with a decimal cost as much for each byte as the longest decimal, so a tester (a model) had a small list removal refused:
`OperandTest.removalOfItemsWithSmallDecimalsIsWithinTheStepLimit`.
