# X35: compactions of small rows were not paced

**Found by** a model that profiled the main job: 81 to 343 MiB/s at a limit of 4.

**Cause.** The fix of [X20](X20-wall-clock-step-stops-compactions.md) told a compaction's file from the memtable's by the offset of each write, which RocksDB reports as 0.
Only a single write above 64 KiB slept, and the test had rows of 700 KB.

**Fix.** `DatabaseListener` paces the files that RocksDB announces as the output of a compaction. It no longer infers anything from sizes.

**Test.** `CompactionRateTest`. Without the fix it fails for rows of 200 bytes and of 60 KB.

**Left for the work on speed.** The rate counts output bytes, and the main job's compactions read four times as much.
