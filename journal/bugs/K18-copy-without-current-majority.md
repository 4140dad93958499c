# K18: writes are refused while one replica copies and another is down

**Found by** a model, [at 15 GB](../large-copies.md). **Open**; `MemoryLimitScenarioTest.writesAreServedWhileOneReplicaCopiesAndAnotherIsDown` shows it.

**Cause.** The watermark passes only what a majority has applied, and the copying replica has not. So both live replicas keep every transaction in memory, until they refuse new ones.

**What failed.** [A patch](../patches/count-copying-replica.patch) counted the copying replica toward that majority. In the simulator, no write was refused any more.
But both replicas then evict outcomes that only the current one has applied. When that one crashed and the third returned, the range could not be read, although a majority was up
(`writeSurvivesTheLossOfTheOnlyCurrentReplica`). The simulator's watermark invariant reports it earlier, and was switched off to see this.

**Not built.** A safe fix makes the copying replica a log for the third. It needs a stream of outcomes for every waiting range, a durable bound on what is logged, and copies that are served by a replica without rows.
The refusals would then begin when the log reaches `history_bytes`.
