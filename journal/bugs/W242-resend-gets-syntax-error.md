# W242: the resend of an applied write got `SyntaxError`

- **Found by** a tester (a model), on release 0.7.0.
- **Symptom.** After `SET coins = coins + bonus` was applied and `bonus` was dropped, its resend got a syntax error in place of its result.
- **Cause.** The planner reports a name that is no column as a syntax error, and only `Invalid` and `FunctionFailure` started the search for a stored outcome.
- **Fix.** `CqlException.isValidationError` includes syntax errors, for that search and for the former definitions that it tries.
- **Cost.** A malformed text with a request ID is parsed once more, at low priority.
- **Test.** `AutomaticRequestIdTest.resendGetsItsResultAfterAnOperandIsDropped`.
