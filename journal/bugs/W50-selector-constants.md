# W50: constants in a selector took the type of a column

- **Found by** a tester (a model). Release 0.5.0 has it too.
- **Symptom.** With a smallint of 10, `SELECT level * (60 * 60)` gave -29536. Cassandra 5.0.9 gives 36000.
- **Cause.** The left operand's type was the hint for the right one, and a nested operator gave it to its literals.
- **Fix.** In a selector, the right operand gets that hint only if it contains a marker, null or `from_json`. Those keep it, because prepared statements of earlier releases still send that type.
- **Regression.** A tester (a model) showed that gocql decoded the new type by its metadata from 0.5.0. Such a statement now counts as one on a redefined table:
  `StalePreparedStatementTest.gocqlCannotUseTheIdOfRelease05ForASelectorThatHasChangedItsType`.
- **Test.** `EdgeCaseAnswersTest.constantsOfASelectorKeepTheirType`.
- **Cost.** Such selectors can have another type and value than in 0.5.0. As in Cassandra, `d * (1 / 2)` is 0.
