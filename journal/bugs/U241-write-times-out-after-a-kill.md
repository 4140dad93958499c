# U241: a write times out just after another replica is killed

**Input.** `RebuildIT` in a full run of `.ci/run` at `3df27bdb`. One Java client sends plain writes and deletions without request IDs, one at a time, and node 3 is killed between two of them.

**Got.** One of the 200 writes after the kill got `WriteTimeout`. The test passed at `54f88115` among other tests, and once alone at `3df27bdb`. It is unchanged.

**Cause.** Not established; the nodes' logs were not kept. The test repeats deletions of a few rows, so it may be [U32](U32-repeated-writes-get-errors.md), which refuses a write that equals a recent one of an unreachable coordinator.
A slow disk under the other tests would also explain it.
