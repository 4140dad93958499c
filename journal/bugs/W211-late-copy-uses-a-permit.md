# W211: a late speculative copy used the permit of another

- **Found by** `simulate --drivers`, seed 6919 of 10,000, after the fixes of W207 to W209.
- **Symptom.** Two stalls of one connection separated the abandoned copies of two equal writes. The first was challenged. The second arrived 1.4 s later, and revived a deleted row.
- **Cause.** Any higher timestamp passed for the retry if the row's mark was missing or another client's.
- **Fix.** A renewed timestamp must have advanced by the time since the challenge, less 250 ms. That compares durations only, and a steady delay cancels out.
- **Cost.** A live retry that stalls for longer is challenged again, which fails an unprepared write of the Java driver.
- **Test.** `ResentWriteTest.copyThatWasSentBeforeAChallengeIsNotTakenForItsRetry`.
