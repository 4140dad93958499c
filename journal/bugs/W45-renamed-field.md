# W45: a prepared write stores null in a renamed field

- **Found by** a tester (a model), who tried to break the fix of [W36](W36-prepared-write-drops-field.md).
- **Symptom.** After `ALTER TYPE RENAME`, Python's prepared writes and the first batch of Node.js stored null for a value under the new name. Release 0.5.0 does so too.
  A Node.js client that still uses the old name now stores null at once, because it is made to prepare again. Under 0.5.0 it did so only after its next preparation.
- **Cause.** These drivers match fields by name, drop unknown ones, and resend with their old metadata after `UNPREPARED`. A rename keeps the number of fields, which is all that a node can check.
- **Fix.** Not tried. Giving such statements a new ID, as after a change of type, would refuse them.
- **Test.** `StalePreparedStatementTest.pythonWriteWithTheOldNameOfAFieldIsRefused`, expected to fail.
