# W50: constants in a selector took the type of a column

- **Found by** a tester (a model). Release 0.5.0 has it too.
- **Symptom.** With a smallint of 10, `SELECT level * (60 * 60)` gave -29536. Cassandra 5.0.9 gives 36000.
- **Cause.** The left operand's type was the hint for the right one, and a nested operator gave it to its literals.
- **Fix.** In a selector, the operand after a tinyint or smallint gets that hint only if it contains a marker, null or `from_json`. Those keep it, because prepared statements of earlier releases still send that type.
- **Regression.** A tester (a model) showed that gocql decoded the new type by its metadata from 0.5.0. Such a statement now counts as one on a redefined table:
  `StalePreparedStatementTest.gocqlCannotUseTheIdOfRelease05ForASelectorThatHasChangedItsType`.
- **Test.** `EdgeCaseAnswersTest.constantsOfASelectorKeepTheirType`.
- **Tried and undone.** Following Cassandra after wider operands too made `price * (0.1 + 0.2)` inexact, and constants overflow an int. That is a listed difference.
- **Cost.** Such selectors have the type int, which was tinyint or smallint in 0.5.0.
