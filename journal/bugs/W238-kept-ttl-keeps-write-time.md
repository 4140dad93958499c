# W238: a write that kept its TTL also kept its write time

- **Found by** a tester (a model), on real nodes of 0.7.0.
- **Symptom.** With `USING TTL ttl(owner)`, two CASes on the same `WRITETIME` both applied. Across `admin step-clock`, such a TTL grew by the step.
- **Cause.** A cell stored its TTL in whole seconds, so keeping the exact expiry dated the cell back by up to a second. That gave the old write time, or one inside the gap of the step, which then extended the cell.
- **Fix.** A cell can store by how many microseconds its TTL is rounded up, in the high bits of that number, and has the commit timestamp. Rounding down instead would let a counter lose up to a second of its window with each update. While a step is announced and overdue, each write adds its length to the TTL; one that keeps a TTL now adds it only once.
- **Cost.** Four to seven bytes for each such cell. Readers of earlier releases fail on it, so consumers of the feed must be upgraded first. The old rule holds until the rolling upgrade is complete: refusing would stop the documented rate limiter, and coordinators of 0.7.0 would apply that rule anyway.
- **Test.** The three tests `keptTtl…` of `EvaluationOrderTest`. `GameLogicTest.keptTtlEndsAtItsOriginalTime` had asserted the wrong write time, and now asserts the commit timestamp.
