# K18: writes are refused while one replica copies and another is down

**Found by** a model, [at 15 GB](../large-copies.md). **Open**; `MemoryLimitScenarioTest.writesAreServedWhileOneReplicaCopiesAndAnotherIsDown` shows it.

**Cause.** The watermark passes only what a majority has applied, and the copying replica has not. So both live replicas keep every transaction in memory, until they refuse new ones.

**Considered, not built.** Counting the copying replica is unsafe: it would evict outcomes that only the one current replica has applied. If that one is then lost and the third returns,
a majority lacks acknowledged writes. A safe fix must move unevicted transactions to the disk, and votes and recoveries would have to read them there.
