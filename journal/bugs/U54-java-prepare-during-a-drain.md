# U54: a `PREPARE` of the Java driver failed during a graceful restart

- **Found by** a tester (a model).
- **Symptom.** One of 132 `session.prepare` calls threw `IllegalStateException` while one node of three restarted.
- **Cause.** A draining node answers `Unavailable`. For a `PREPARE`, that driver treats it as impossible, as it does a timeout.
- **Fix.** Its `PREPARE` gets `Overloaded` instead of those errors, whatever their cause, and goes to the next node.
- **Test.** `NativeProtocolTest.drainRefusesTheHeldRequestsOfTheJavaDriverBeforeItCloses`.
- **Cost.** One lookup in a hash set for each response.
