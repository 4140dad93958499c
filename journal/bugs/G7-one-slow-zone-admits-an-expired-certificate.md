# G7: one slow zone made the others accept an expired certificate

- **Found by** a tester (a model), on real nodes. The second fix of U18 had caused it.
- **Symptom.** A cluster was founded with clocks that were 10 days slow, and two of three zones were corrected. A corrected node accepted an admin certificate that had expired two days before.
- **Cause.** Calendar time follows one zone that agrees with cluster time, even against all others.
- **Fix.** The date for certificates precedes the node's wall clock only as far as the median of the zones' wall clocks does.
- **Test.** `CalendarTimeTest.certificateDateIgnoresOneZoneThatAgreesWithLaggingClusterTime`.
- **What remains.** With a tie, such as one slow zone and one that is down, the earlier date counts.
- **Cost.** If most zones jump beyond the certificates' expiry, their nodes refuse new connections, as in 0.5.0.
