# W5: a partition with only unset values had another status

- **Found by** a tester (a model), on release 0.5.0.
- **Symptom.** A transaction was `APPLIED` on one partition, and `ABORTED` on one whose `UPDATE` had only unset values.
- **Cause.** Only a row that was read or written added its token to the request.
- **Fix.** Every named partition adds its token. A request that names none is refused if it has a `request-token`. A partition key from `now()` in a `LET` or `SELECT` is refused under an ID, as in a write.
- **Test.** `RequestIdentityTest.partitionWithOnlyUnsetValuesHasTheStatus` and `generatedKeyOfAReadIsRefused`.
- **Found later** by a tester (a model). Release 0.5.0 applied such a request. After the upgrade, a query on the unwritten partition stored `ABORTED`, and the resend, which now has that token, was refused as aborted.
  Once every node runs 0.6.0, the request's own outcome in any of its tokens takes precedence over an abort.
- **Open.** That query still says `ABORTED`, as in 0.5.0. The earlier release stored nothing in that token, and the query names no other, so its range cannot tell the request from one that was never sent.
  Only a scan of all ranges could. Test of both: `RequestRetentionIT.requestOfThePreviousReleaseWithAnUnwrittenPartitionKeepsItsOutcome`, whose status is expected to fail.
- **Cost.** An `UPDATE` with only unset values now goes through consensus.

**In 0.7.0.** That query gets an error, by the [ID cutoff](../feature-level.md). The same test checks it.
