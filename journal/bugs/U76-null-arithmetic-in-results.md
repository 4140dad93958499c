# U76: Arithmetic on null in a result refused the whole request

- **Found by:** A tester, which is a model. No release has the bug.
- **Symptom:** A transaction with `SELECT offer.price * 2` got `Invalid` whenever `offer` was absent, although its `IF` tested for that, and its `ELSE` did not run.
  `RETURNING coins * 2` likewise turned a valid write or a failed condition into an error if `coins` was null. A plain `SELECT` gives null.
- **Cause:** Results used the evaluator of written values, where a null operand is an error so that it cannot erase a balance.
- **Fix:** `InitialRows.evaluateResult` gives null. Written values and conditions keep the error. Tests: `ReturningTest.arithmeticOnNullReturnsNullAsInSelect` and
  `selectedArithmeticOnAnAbsentRowDoesNotPreventTheElseBranch`.
