# W33: `TRUNCATE` ignored its request ID

- **Found by** a tester (a model), on release 0.5.0.
- **Symptom.** Its status was `ABORTED` after it had run, and a resend erased a later row.
- **Cause.** Statements without a plan never read the payload.
- **Fix.** They have no token in which to store an outcome, so `TRUNCATE` and statements on the schema or on roles refuse an ID.
- **Test.** `AccessControlTest.statementThatStoresNoOutcomeRefusesARequestId`.
- **Cost.** Such statements must be sent without an ID.
