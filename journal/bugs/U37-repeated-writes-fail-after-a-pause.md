# U37: repeated writes of the Java driver failed for good after a pause

- **Found by** the developers and, independently, a tester (all models).
- **Symptom.** After a pause of a node, writes that repeated an earlier one kept failing on its connections.
- **Cause.** The fix of [W2](W2-late-copy-of-a-write.md) lets four writes on a connection wait for a `PREPARE`. The driver sends none for a write that has timed out, so the count never fell.
- **Fix.** The count expires after two seconds, the driver's default timeout.
- **Test.** `ResentWriteTest.fewWritesOfAConnectionWaitForAPreparationAtOnce`.
- **Cost.** None.
