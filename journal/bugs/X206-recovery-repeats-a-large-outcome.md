# X206: the recovery of an anchored transaction repeats its large outcome

- **Found by** a tester (a model), on release 0.7.0.
- **Symptom.** On links of 100 Mbit/s, a buyer with a row of 15 MB made a purchase in a drop, and the coordinator crashed. A storm like that of [X205](X205-large-write-on-a-slow-link.md) followed, although every range had a majority.
- **Cause.** In each ballot, every replica of the anchor journals the accepted outcome again and returns it in its promise. The delay between ballots depends on the size of the definition, not of the outcome.
- **Fix:** none yet.
- **Test.** `LargeRecoveryScenarioTest.largeOutcomeOfAnAnchorIsCopiedFewTimesAfterACrash` expects the failure. It counted 88 copies, and 22 without an anchor.
