# U313: an invalidated transaction blocks a healthy range

**Found by** a model that read `Recovery`, and asked whether it gives a wrong answer. It does not: a recovery with a majority of every token sees the accepted invalidation, and repeats it.

**How it showed.** A transaction spans two ranges, of which one has no majority. Its coordinator has the other range accept `Accept(invalid)`, and fails before it announces that.
The healthy token then refused writes with `partition_blocked` until the other range returned, although the transaction could never commit. It was shown only in the simulator.

**Cause.** One token's majority decides an invalidation, but only the coordinator could recover with one token's promises.

**Fix.** If the value with the highest ballot is an invalidation, any recovery repeats it with one token's majority. That majority would show a commit in a later ballot.
The model checker had neither this rule, nor the coordinator's `Accept(invalid)`, nor its decision by one token. It now has all three.

**Cost.** None. **Test.** `StuckTransactionScenarioTest.acceptedInvalidationIsRecoveredWithoutTheOtherRange`.
