# K25: a committed write times out once the watermark has passed it

**Found by** the developers (models).

**Cause.** Replicas executed the transaction in place of its coordinator, which missed the outcome. They evicted it before the coordinator asked again.

**Fix.** `RetainedOutcomes` keeps such outcomes for one request timeout. **Cost.** Up to 4 MiB on each event loop; beyond that the oldest are dropped.

**Test.** `SpuriousTimeoutScenarioTest`. The bug was shown in the simulator only.

**Still open: packet loss.** With 15% of the messages lost, seven simulated nodes failed 8 of 40,000 requests of a mixed load, and three nodes none. With slow links, contended trades fail often:
`SlowClusterScenarioTest.tradesSucceedDespitePacketLoss` is expected to fail. No fix was tried.
