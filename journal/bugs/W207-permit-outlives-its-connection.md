# W207: a resend of the Java driver passed for the retry of an earlier challenge

- **Found by** `simulate --drivers`, seeds 4355 and 4837 of 6,000, and `--feature migration`, seed 58.
- **Symptom.** A resent append applied twice. With the driver's defaults, a resent plain write could undo another client's write in the same way.
- **Cause.** A challenge permits a retry for 5 s, on any connection of the client to that node, unless stream IDs end the permit. A lost connection sends no stream IDs.
- **Fix.** Another connection uses the permit only if it had sent a frame before the challenge, and the challenged connection is open.
- **Test.** `ResentWriteTest.resendOfJavaIsNotTakenForTheRetryOfAChallengeOnAnEarlierConnection`.
  `retryThatKeepsTheTimestampOfTheApplicationApplies` now opens its second connection before the challenge, as a pool does.
- **What remains.** A resend that arrives within those 5 s on a connection whose own challenge was never retried still uses that permit.
