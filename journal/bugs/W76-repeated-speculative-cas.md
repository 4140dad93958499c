# W76: a repeated, speculative CAS won and was reported as not applied

- **Found by** a tester (a model), before release 0.6.0.
- **Symptom.** Each goroutine of gocql took and released its own lock, with speculation after 10 ms, while the nodes paused for 0.5 s in turn. 31 of 2,740 CASes returned false and were stored.
- **Cause.** The [check of the earlier response](W2-late-copy-of-a-write.md#copies-with-a-higher-timestamp) was not tied to a write. One copy checked the previous, equal CAS. Another copy
  then won. The first copy's condition failed in its second round, and that result overtook the winner's.
- **Fix.** The command names the write whose response was checked. A condition does not fail while the receipt names another write that was applied, on another connection, within a minute.
  That response is checked first. After 16 checks, the response counts as possibly lost.
- **Result.** 0 of 2,982 CASes in the same script. With 2, 4 and 32 goroutines on one lock, there was no error.
- **Rejected.** Holding the failed result until the check ends, without another round. The receipt would either lack the failure, so that a copy could still apply, or hide the winner from a third copy.
- **Test.** `ResentWriteTest.repeatedConditionIsNotReportedAsFailedWhileACopyThatWonSinceItsCheckIsUnanswered`.
- **Cost.** Such a CAS takes one more check and round. The command, which is new in 0.6.0, has one more byte, and the checked write's origin after a check.
