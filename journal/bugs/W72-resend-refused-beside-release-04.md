# W72: the resend of an applied batch got `Invalid` while release 0.4.0 remained

- **Found by** a tester (a model), on real nodes.
- **Symptom.** A coordinator of 0.4.0 applied a batch that tests and changes one number twice. An upgraded one refused the same request ID.
- **Cause.** `Submitter` refuses such batches until that upgrade is complete, and did so before any command had read the outcome.
- **Fix.** The refusal is a bind error. Its command, which 0.4.0 can execute, repeats a stored outcome and otherwise stores `NOT_APPLIED`.
- **Test.** `ArithmeticConditionTest.resendGetsItsFirstAnswerWhileNewRequestsAreRefusedDuringTheUpgrade`.
- **Cost.** The refusal takes a commit and is final for its ID. After the upgrade, or through 0.4.0, a resend of it gets `Invalid` with the text of arithmetic on null.
