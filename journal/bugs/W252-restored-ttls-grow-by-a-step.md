# W252: a restored table's TTLs grew by an earlier `step-clock`

- **Found by** a tester (a model), on unchanged nodes of release 0.7.0.
- **Symptom.** A cell with a TTL of 60 s had 3,640 s left in a table that was restored after a step of an hour.
- **Cause.** The conversion added the source's clock gaps to the TTLs, as a new cluster needs. A live cluster has gaps of its own, and added them again.
- **Fix.** In the cluster that has archived them, cells are not converted at all, so they expire with their originals. For another cluster, the conversion subtracts the gaps that it will add. A write time within one of those moves to its end.
- **Cost.** None.
- **Test.** `GapConversionTest.gapsOfTheTargetDoNotDelayTheExpiry`.
