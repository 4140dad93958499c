# W247: `step-clock` deleted times within the retention

- **Found by** a tester (a model), on unchanged nodes of release 0.7.0.
- **Symptom.** After a step of two hours, a time of a minute ago was gone from an archive with `--retention 1h`.
- **Cause.** Retention, and the lifetime of a restore's hold, were measured in cluster time.
- **Fix.** `CalendarMap.subtractPeriod` measures both in cluster time and in dates, and keeps the longer period. Dates alone would let wrong wall clocks delete the archive.
- **Cost.** None.
- **Test.** `ArchiveTest.stepOfTheClockCountsTowardNeitherRetentionNorHolds`.
