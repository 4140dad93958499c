# U333: a merged read ended at the limit of its batch

**Found by.** A tester (a model), on real nodes, in a review of the [read budgets](../read-budgets.md). No release had it.

**Symptom.** `SELECT count(*) ... WHERE k IN (1, 2)` over 13 MB was refused as exceeding 16 MiB in 33 of 57 runs, while other clients read single rows of those partitions.

**Cause.** `ChunkedRead` had begun to end a span at the limit of the whole read. That suits a count of bytes, but a `BoundedQuery` promises whole pages.
Concurrent reads of one token are merged into such a query of 8 MiB, so a caller got a page that ended below its own limits, and took it for the largest snapshot.
A read that repeats after a concurrent write also took its budget from that short page, in which the whole one might not fit.

**Fix.** `BoundedRead` gets whole pages again. Their spans have byte limits, and no page exceeds `PageSource.MAX_PAGE_BYTES` and one row.

**Test.** `BoundedReadScenarioTest.mergedReadIsLimitedOnlyByItsOwnSpan` and `pageThatExceedsTheLimitIsWhole`.

**Cost.** None against 0.7.0.
