# U32: a new write that repeats an earlier one can get an error

- **Found by** testers (models). It is a cost of [W2's fix](W2-late-copy-of-a-write.md), and open.
- **Symptoms.** After a crash, 8 to 14% of the repeated writes of Java and gocql got `WriteTimeout` for 14 s. Node.js batches can get it after an abandoned execution.
  With one node cut off, 5% of those of Java got `ReadTimeout`, because `Unavailable` had used up the driver's one retry.
- **Partial fix.** Such a write now waits up to 50 ms for its turn to get `UNPREPARED`. In one run, 3 of 3,000 still failed.
- **Impossible.** After a crash, a new write and a resend are the same frame.
- **Test.** Expected to fail: `ResentWriteTest.newBatchOfNodeJsAppliesAfterAnEqualOneWasAbandoned`. The wait has none.
