# X20: a backward step of the wall clock stopped all writes

**Found by** a model tester, on real nodes with a preloaded library that steps the clock during a compaction.

**Cause.** RocksDB's rate limiter sleeps until a `CLOCK_REALTIME` deadline. The compaction slept for the whole step, and flushes waited for it.

**Fix.** The rate limiter is gone. A listener sleeps after each write of a compaction, by the monotonic clock.

**Test.** `WallClockStepTest`.

**Cost.** One JNI callback for each 64 KiB that a compaction writes, not measured. A block above that size is written at once.
