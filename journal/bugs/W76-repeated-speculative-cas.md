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

## The Java driver

[A client](../scripts/SpeculativeCas.java) inserted new keys with speculation after 10 ms, at a round trip of 20 ms, and was paused for 150 ms in each 450 ms. Another had 300 threads on 100 locks, without speculation and on saturated CPUs.

| Design | Wrong results | Errors on the locks |
|---|---|---|
| Before, two runs | 37 of 22,737 | 117 of 92,994 |
| Always `UNPREPARED`, as for gocql; rejected | 0 of 11,780 | 1,087 of 33,485, and timeouts at a round trip of 80 ms |
| `UNPREPARED` only if the connection stays silent for 20 ms after the check, and has sent no `PREPARE` for 1 s; two runs | 0 of 22,994 | 106 of 80,956, and none at 80 ms |

Test: `conditionOfASilentJavaClientFailsAfterAnEqualOneHasWonOnlyIfItStillWaits`.

## Batches of gocql

The same run with [batches](../scripts/speculative_batch.go) showed a worse bug: 5,637 of 5,831 locks were taken again after their release. The copy's condition failed in its first round, the release
applied during the check, and gocql resent the abandoned batch after `UNPREPARED`. Such a batch now gets the failure of its first round, unless another copy has run since. Then 9 of 5,923 were taken again.
Test: `batchOfGocqlWhoseConditionHasFailedIsNotResentOnceItHolds`.

## What remains

The Java driver can still process the failure first if the statement is unprepared or [cannot be prepared again](U32-repeated-writes-get-errors.md), if its connection has sent a `PREPARE` within 1 s,
or if only the winner's connection stalls (`abandonedConditionOfJavaGetsNoResultThatCouldOvertakeTheWinningOne`, expected to fail).

So can gocql for a batch: 49 of those 5,923 (`abandonedBatchOfGocqlGetsNoResultThatCouldOvertakeTheWinningOne`, expected to fail). Two goroutines that contend without speculation send the same frames, so an error would fail them.
`UNPREPARED` makes gocql send an abandoned batch as a new one, with the effect above.

A tester (a model) then showed that the first round's failure also reaches a copy for which gocql still waits, while the other copy takes the lock. With a lock that was released during the batch, 138 of 217 results
were wrong, against 0 of 210 before; with a shorter delay, 57 of 240 against 30 of 239 (`copyOfAFailedBatchOfGocqlDoesNotApply`, expected to fail). The fix stays, since the earlier bug undid nearly every release, without any race.
`WriteTimeout` in place of that failure was rejected on paper: it would fail contended batches without speculation, and leave the cases that existed before.

## Cost

A CAS that fails after an equal one of the same client has won, on another connection and within a minute, can take one more check and round. With gocql it also takes a `PREPARE` and a resend. With Java it takes 20 ms more, and on an idle connection those two.
The main job's CAS p99 rose from 6.5 ms at `d219c101` to 26.6 at `a9101e30`, probably for that wait.
With 2, 4 and 32 goroutines on one lock, there was no error. A tester (a model) saw half the rate with 3 to 5. The command and the receipt, which are new in 0.6.0, have changed their formats.

## Release 0.7.0

The [history](../write-histories.md) has no wait of 20 ms. It challenges a failed condition of Java unless the winner's stream ID was reused, or the connection has sent a frame since the witness was asked. The other cases remain.
