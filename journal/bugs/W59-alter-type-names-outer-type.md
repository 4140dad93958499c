# W59: `ALTER TYPE` reported an outer type

- **Found by** a tester (a model).
- **Symptom.** After a field was added to a nested type, Python's unprepared writes stored null in it.
- **Cause.** The result named the first changed type in alphabetical order, and the driver refreshes only that one before it returns.
- **Fix.** The result names the statement's target.
- **Test.** `StalePreparedStatementTest.alterTypeReportsItsTargetAndNotAnOuterType`.
- **Cost.** None.
