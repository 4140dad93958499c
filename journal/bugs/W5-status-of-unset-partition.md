# W5: a partition with only unset values had another status

- **Found by** a tester (a model), on release 0.5.0.
- **Symptom.** A transaction was `APPLIED` on one partition, and `ABORTED` on one whose `UPDATE` had only unset values.
- **Cause.** Only a row that was read or written added its token to the request.
- **Fix.** Every named partition adds its token. A request that names none is refused if it has a `request-token`. A partition key from `now()` in a `LET` or `SELECT` is refused under an ID, as in a write.
- **Test.** `RequestIdentityTest.partitionWithOnlyUnsetValuesHasTheStatus` and `generatedKeyOfAReadIsRefused`.
- **Cost.** An `UPDATE` with only unset values now goes through consensus.
