# U49: repeated batches of gocql got `ReadTimeout` on a slow network

- **Found by** a tester (a model), before release 0.6.0. The [fix of W2](W2-late-copy-of-a-write.md) caused it.
- **Symptom.** With a round trip of 90 ms between the nodes, and no fault or speculation, 6 of 20 batches that repeated an earlier one failed.
- **Cause.** gocql resends even an abandoned batch after `UNPREPARED`, so one that is 250 ms late gets `ReadTimeout`. The server's own earlier rounds and its question to a peer counted as lateness.
- **Fix.** `CheckTimer` subtracts each such step, up to 1.5 times the write's fastest round, so a stall still counts. It subtracts nothing if the two batches were sent less than
  0.75 rounds apart, or in the other order, since the driver then lacked the first response.
- **Result.** 0 of 20 in the same script.
- **Rejected.** Judging a batch at its arrival or its first round. If the node paused after that, an abandoned batch would be resent, and undo a later write.
- **Tests.** `ResentWriteTest.repeatedBatchOfGocqlIsResentOnASlowNetwork`. `batchOfGocqlThatStallsBetweenItsRoundsIsNotResent` and `speculativeBatchOfGocqlIsNotResentOnASlowNetwork` keep the refusals.

## What remains

If its checks take over 250 ms, a batch can still get `ReadTimeout` when an equal one from the same address overlaps it or comes from a faster clock. Nothing is applied.
The first is the same frame as a speculative execution. The second can be refused in its only round, whose duration does not tell a slow network from a pause
(`batchOfGocqlWithASlowClockIsResentOnASlowNetwork`, expected to fail).

## Release 0.7.0

With the [history](../write-histories.md), a batch that follows the equal one runs however slow the network is. One that another clock has overtaken gets `WriteTimeout` if a round takes over 250 ms.
