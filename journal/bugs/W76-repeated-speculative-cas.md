# W76: a repeated, speculative CAS won and was reported as not applied

- **Found by** a tester (a model), before release 0.6.0.
- **Symptom.** Each goroutine of gocql took and released its own lock, with speculation after 10 ms, while the nodes paused for 0.5 s in turn. 31 of 2,740 CASes returned false and were stored.

The [receipts](W2-late-copy-of-a-write.md#copies-with-a-higher-timestamp) had four gaps. The tests are in `ResentWriteTest`.

| Cause | Fix | Test |
|---|---|---|
| The check of the earlier response was not tied to a write. One copy checked the previous, equal CAS. Another then won, and the first one's failure overtook it. | The command names the checked write. A new winner's response is checked too. After 16 checks, it counts as possibly lost. | `repeatedConditionIsNotReportedAsFailedWhileACopyThatWonSinceItsCheckIsUnanswered` |
| A response counted as sent before its flush. | It is pending until then. | `responseIsPendingUntilItIsFlushed` |
| A client can process the responses of two connections in either order. | Such a statement of gocql first gets `UNPREPARED`, and fails only if it is resent. | `conditionOfGocqlFailsAfterAnEqualOneHasWonOnlyIfTheDriverStillWaits` |
| The permit to retry named only a node. An abandoned copy of the previous request used it, and took the lock again. | It also holds the timestamp of the refused write. | `abandonedExecutionIsNotTakenForTheRetryOfALaterRequest` |

Wrong results in the tester's script, with round trips of 2 and 30 ms: 5 of 8,653 after the first fix, whose first run had none, 5 of 21,966 after the first three, and 0 of 30,890 after all four.

Holding the failed result until the check ends, without another round, was rejected. The receipt would either lack the failure, so that a copy could still apply, or hide the winner from a third copy.

## What remains

The Java driver, and gocql for a batch, can still process the failure before the winner's response, which was flushed a round earlier
(`abandonedConditionOfJavaGetsNoResultThatCouldOvertakeTheWinningOne`, expected to fail). The third fix was not tried for them: gocql resends even an abandoned batch, and the Java driver
[does not always resend](U32-repeated-writes-get-errors.md), so contended CASes without speculation could get errors.

## Cost

A CAS that fails after an equal one of the same client has won, on another connection and within a minute, can take one more check and round. With gocql it also takes a `PREPARE` and a resend.
With 2, 4 and 32 goroutines on one lock, there was no error. A tester (a model) saw half the rate with 3 to 5. The command and the receipt, which are new in 0.6.0, have changed their formats.
