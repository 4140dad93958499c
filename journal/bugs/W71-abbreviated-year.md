# W71: a date with a short year was stored in the first century

- **Found by** a tester (a model), who compared real nodes with Cassandra 5.0.9. Release 0.5.0 has it too.
- **Symptom.** The date `'15-01-27'` and the timestamp `'01-02-03'` were stored in the years 15 and 1. Cassandra refuses both. It accepts `'+12015-01-27'` and the time `'1:2:3'`, which Rondo refused.
- **Cause.** The pattern of a year took any number of digits and no plus sign, and that of a time only two digits.
- **Fix.** `Literals.parseDate` and `parseTime`. With a time of day, Cassandra reads a short year literally, and so does Rondo.
- **Not a bug.** Of equal keys in a map literal, Rondo keeps the last. Cassandra kept the first of `{1: 1, 1: 2}` in one column and the last in another.
- **Tests.** `EdgeCaseAnswersTest.refusesAbbreviatedYearOrInvalidTime` and `readsDateOrTime`.
- **Cost.** A row that was written with such a key must be named with four digits, as in `'0015-01-27'`.
  If an earlier release applied a request with such a literal, its resend gets `Invalid`, because it cannot be planned. A tester (a model) showed that. Its status can still be queried. The fix was kept, since the old error was silent.
  `RequestRetentionIT.resendOfAShortDateThatThePreviousReleaseAppliedSucceeds` is expected to fail.
