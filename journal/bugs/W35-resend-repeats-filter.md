# W35: a resend evaluates the filter of its `SELECT` again

- **Found by** a tester (a model), on release 0.5.0.
- **Symptom.** The resend of a transaction that filters on `current_timestamp()` returned other rows than its first answer.
- **Cause.** The outcome stores the rows before the filter, and `EmbeddedSelect` formats them for each attempt.
- **Fix.** Not tried. Storing what the formatter needs would fix it together with W18.
- **Test.** `RequestIdentityTest.resendOfAFilterOnTheTimeGetsTheFirstRows`, expected to fail.
- **Cost.** None.
