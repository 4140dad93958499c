# W71: a date with a short year was stored in the first century

- **Found by** a tester (a model), who compared real nodes with Cassandra 5.0.9. Release 0.5.0 has it too.
- **Symptom.** The date `'15-01-27'` and the timestamp `'01-02-03'` were stored in the years 15 and 1. Cassandra refuses both. It accepts `'+12015-01-27'` and the time `'1:2:3'`, which Rondo refused.
- **Cause.** The pattern of a year took any number of digits and no plus sign, and that of a time only two digits.
- **Fix.** `Literals.parseDate` and `parseTime`. With a time of day, Cassandra reads a short year literally, and so does Rondo.
- **Not a bug.** Of equal keys in a map literal, Rondo keeps the last. Cassandra kept the first of `{1: 1, 1: 2}` in one column and the last in another.
- **Tests.** `EdgeCaseAnswersTest.refusesAbbreviatedYearOrInvalidTime` and `readsDateOrTime`.
- **Found later.** A tester (a model) got `Invalid` for the resend of `counter_as_blob((25))` through 0.6.0, and for that of `'9:05:00'` or a bigint `-(25)` through an earlier release. The lookup now accepts the first. An earlier release cannot be changed, so until every node runs 0.6.0,
  a request with an ID is refused unless that release's rules plan and bind it too (`LegacyInputCheckTest`). Those rules cover the known new input: times, years with a plus sign, literals in parentheses, a timestamp as a varint,
  and an empty timestamp in a field. The refusal does not use up the ID. During the upgrade, requests that may have such input are bound twice.
  A tester (a model) passed such input in function arguments and type hints, which are now checked too. Beside 0.4.0, input that 0.5.0 introduced, such as `(1+2)*3` for a smallint, still gets `Invalid` from the old node.
- **Cost.** A row that was written with such a key must be named with four digits, as in `'0015-01-27'`.
- **Regression, fixed.** A tester (a model) showed that the resend of such a request got `Invalid` after an earlier release had applied it.
  [The lookup of first answers](W18-resend-after-schema-change.md) now plans and binds under `LegacyValidation`, which accepts short years, short UUIDs in JSON, `counter_as_blob` of a bigint, `to_date(?)` and `token` of a long key. Such a plan never runs.
  Release 0.4.0 has no command for a lookup, so while its nodes remain, such a request is submitted as an error, which uses up a new ID. Test: `RequestRetentionIT.resendThatOnlyThePreviousReleaseAcceptsGetsTheFirstAnswer`.
- **What remains**, by reading. The lookup keeps the new limits on memory and computed values, which protect the heap. It also refuses a JSON object that repeats a member whose first value is invalid.

**In 0.7.0.** `LegacyValidation` and the check during an upgrade are deleted. Such a resend gets an error with its status, or, if its partition key is invalid now, that of the [ID cutoff](../feature-level.md). Test: `RequestRetentionIT.resendThatOnlyThePreviousReleaseAcceptsGetsItsResultOrStatus`.
