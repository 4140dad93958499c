# W35: a resend evaluates the filter of its `SELECT` again

- **Found by** a tester (a model), on release 0.5.0.
- **Symptom.** The resend of a transaction that filters on `current_timestamp()` returned other rows than its first answer.
- **Cause.** The outcome stores the rows before the filter, and `EmbeddedSelect` formats them for each attempt.
- **Fix.** The outcome stores the values of such calls. [W18](W18-resend-after-schema-change.md) has the design and the cost.
- **Test.** `RequestIdentityTest.resendOfAFilterOnTheTimeGetsTheFirstRows`.

**In 0.7.0.** An outcome from before 0.6.0 gives its rows only if its tables have never changed and the request calls no time function. Otherwise the resend gets the status. Tests: `ReleaseCompatibilityIT` and `RequestRetentionIT`.
