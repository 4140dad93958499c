# W208: a counter update of the Python driver applied twice

- **Found by** `simulate --drivers`, seed 4444 of 6,000, with the driver's defaults.
- **Symptom.** An update of a busy counter was challenged, because the history had forgotten its time. The retry stalled, the driver resent it to another node, and both ran.
- **Cause.** Every retry of a counter update ignored an earlier write with its timestamp. That is meant for two processes that share a microsecond.
- **Fix.** It does so only if that write was the reason for the challenge.
- **Test.** `ResentWriteTest.lateRetryOfACounterUpdateThatPythonHasResentAppliesOnce`.
