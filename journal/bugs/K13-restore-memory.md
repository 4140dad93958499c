# K13: the memory of a restore had no bound

**Found by.** The developers (models), as a documented limit.

**Symptom.** A restore held everything that was written to a range during the backup.

**Cause.** The outcomes of a range were merged in one map.

**Fix.** The map covers an interval of keys, whose end falls until it fits a share of the heap, at most 256 MiB. The files are
read once for each interval.

**Test.** `OutcomeOverlayTest`.

**Cost.** Further passes over the files of a range whose outcomes exceed that share.
