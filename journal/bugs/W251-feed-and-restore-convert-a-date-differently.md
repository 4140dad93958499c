# W251: `changes --from T` did not continue a restore to T

- **Found by** a tester (a model), on unchanged nodes of release 0.7.0.
- **Symptom.** After all wall clocks were corrected by 2 s, some writes were in neither the restored table nor the feed, and others in both.
- **Cause.** Dates are converted with the nodes' samples of the offset between calendar and cluster time. A sample counted if it differed by 10 ms from the last one that counted, so the result depended on all earlier samples, which merges and retention remove. The feed also lacked the restore's clamping to a restorable period.
- **Fix.** The nodes truncate their offsets to multiples of 10 ms, and each stream's changes are selected by themselves, which a merge does not alter. Truncating in the reader moved the dates of existing archives, which `ReleaseCompatibilityIT` found. Both commands call `Catalog.resolvePoint`. **Open:** while cluster time slews, the offset changes every 10 s. If the node that saw a change first uploads it only after a restore has chosen its point, the dates of the preceding half second move by 10 ms. So does a restore's default time if it is within 10 ms before such a change. Removing both needs the offsets in the metadata's log.
- **Cost.** None.
- **Test.** `ArchiveTest.mergesAndRetentionChangeNoDate`. `lateUploadChangesNoDate` is expected to fail.
