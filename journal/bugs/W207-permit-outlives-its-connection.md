# W207: a resend of the Java driver passed for the retry of an earlier challenge

- **Found by** `simulate --drivers`, seeds 4355 and 4837 of 6,000, and `--feature migration`, seed 58.
- **Symptom.** A resent append applied twice. With the driver's defaults, a resent plain write could undo another client's write in the same way.
- **Cause.** A challenge permits a retry for 5 s, on any connection of the client to that node, unless stream IDs end the permit. A lost connection sends no stream IDs.
- **Fix.** Another connection uses the permit only if it had sent a frame before the challenge, and the challenged connection is open.
- **Test.** `ResentWriteTest.resendOfJavaIsNotTakenForTheRetryOfAChallengeOnAnEarlierConnection`.
  `retryThatKeepsTheTimestampOfTheApplicationApplies` now opens its second connection before the challenge, as a pool does.
- **What remains.** A resend that arrives within those 5 s on a connection whose own challenge was never retried still uses that permit.

## Release 0.8.0

A permit records the history's position at its challenge, and exempts the retry only from earlier entries. A later equal write needs its witness, and so does each coordinator of an earlier one, not only the last.

Requiring the receipt of every later equal write failed 1 of 160 inserts of eight threads, without a fault. The witness now ignores writes that were stamped before the challenge or after the retry.

- **Tests.** `resendOfJavaIsNotTakenForTheRetryOfAnEarlierChallengeOnItsConnection`, `equalWriteOfAnotherThreadHidesNoLostResponseOfJava` and `retryGetsNoSecondTimeout…`. The simulator now excuses a copy that meets a permit only if its request has speculated.
- **What remains.** If two equal writes of one session are in flight, the resend of one is the same frame as the retry of the other. `secondOfTwoEqualResendsOfJavaUndoesNothing` expects that failure.
