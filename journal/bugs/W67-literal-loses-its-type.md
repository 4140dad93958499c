# W67: literals in arithmetic lost their type

- **Found by** a tester (a model), who compared real nodes with Cassandra 5.0.9. Release 0.5.0 has it too.
- **Symptom.** `SET amount = 2 * (1234567.123456789012345678)` and `SELECT amount + 1234567.123456789012345678` lost digits. `SET ratio = 0.5 + (1) / (4)` stored 0.5.
- **Cause.** Only a bare literal took the column's type, not one in parentheses or under a negation. A literal with a fraction and without a receiver was always a double.
- **Fix.** `Operators.compileNumericValue` passes the type through both. As in Cassandra, such a literal is a decimal if a double would lose digits.
- **Tests.** `EdgeCaseAnswersTest.literalInParenthesesHasTheTypeOfItsColumn` and `literalOfASelectorIsADecimalIfADoubleWouldLoseDigits`.
- **Cost.** A selector such as `radius * 3.14159265358979323846` now has type decimal. During an upgrade, older coordinators still compute the old values.
