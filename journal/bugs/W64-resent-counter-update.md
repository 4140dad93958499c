# W64: a counter update that the Python driver resent applied twice

- **Found by** the developers (models).
- **Symptom.** After three kills of a node under load, 3 of 48 counters exceeded the number of their updates.
- **Cause.** The driver resends any statement when its connection closes, and counter updates stored no [receipt](W2-late-copy-of-a-write.md).
- **Fix.** They store one if that driver sent them. Two processes can send the same update in one microsecond, so the second is refused only if the first one's response may be lost.
- **Tests.** `ResentWriteTest`: `counterUpdateThatPythonResendsAppliesOnce` and `counterUpdatesOfTwoPythonProcessesInOneMicrosecondBothApply`. On real nodes, no counter was wrong, and 7 updates got `WriteTimeout`.
- **Cost.** That of a receipt, for each counter update from Python.
