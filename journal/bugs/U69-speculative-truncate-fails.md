# U69: a speculative TRUNCATE failed without a fault

- **Found by** `simulate --drivers`, in 1 of 2,500 seeds, and later in 2 of 6,000.
- **Symptom.** A Java client marks `TRUNCATE` as idempotent and speculates. The first execution gets "an equal one has overtaken its retry", and the application sees that error.
- **Cause.** The node had challenged a copy of the previous `TRUNCATE`. It took the first attempt of the next one for that retry, and so sent a final error in place of a challenge.
- **Fix.** It always sends the challenge. A first attempt is retried, and a real retry fails as before, now with `ReadTimeout`. Two tests expect that type.
- **Test.** `ResentWriteTest.truncationThatFollowsAnAbandonedChallengeIsRetried`. The simulator no longer excuses the error.
