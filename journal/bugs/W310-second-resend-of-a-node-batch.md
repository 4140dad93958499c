# W310: the second resend of a Node.js batch can apply it twice

- **Found by** a model, in [the audit](../copy-proofs.md) of the check for copies. It was not shown with the real driver.
- **Symptom.** An idempotent batch runs, and its response is lost. The next node answers the resend with `UNPREPARED`, so the driver renews the timestamp, and then that connection is lost too. The third node runs the batch again.
- **Cause.** That node sees a repeated write with a new timestamp, and challenges it with `UNPREPARED`, which a resend survives.
- **Status.** Open. `ReadTimeout` would stop the resend, but would fail every repeated batch under a policy that does not retry it. The plug-in avoids it.
- **Test.** `ResentWriteTest.secondResendOfANodeJsBatchUndoesNothing` expects the failure.
