# W25: invalid arithmetic had the status ABORTED

- **Found by** a model that checked recorded histories.
- **Symptom.** After `coins += ?` with an unset value, or `1/0` as an operand, the status was `ABORTED` instead of `NOT_APPLIED`.
- **Cause.** The error ended the binding, so no command stored an outcome.
- **Fix.** `Bindings.reportError` lets the binding finish, which finds every partition. A request with an ID then commits a program that fails in every
  release, and the client gets the original error. A program with a false condition would be unsafe: an earlier release would answer its resend as a success.
- **Test.** `ArithmeticErrorTest`.
- **Cost.** Such an error takes a commit, and uses up its request ID. So does a null or unset value that a condition refuses. No format changed.

**Found later** by a tester (a model). `SET coins = :old - :price` with a null price deleted the balance, as in Cassandra. It is now an error: `OperandTest.nullOperandDeletesNoBalance`.
So is a null operand of date arithmetic or concatenation. An overflow in a TTL, a list index or date arithmetic had the status `ABORTED`, because a later check threw first.
The first reported error now stands, and the tokens then come from the partition keys alone: `OperandTest.invalidArithmeticHasTheStatusNotAppliedOnEveryPartition`.
