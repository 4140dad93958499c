# X206: the recovery of an anchored transaction repeats its large outcome

- **Found by** a tester (a model), on release 0.7.0.
- **Symptom.** On links of 100 Mbit/s, a buyer with a row of 15 MB made a purchase in a drop, and the coordinator crashed. A storm like that of [X205](X205-large-write-on-a-slow-link.md) followed, although every range had a majority.
- **Cause.** The replicas of every token recovered the anchor. In each ballot, each replica of the anchor returned the accepted outcome in its promise and got it back in `Accept`, and each decision sent it to all nodes.
- **Fix.** With [slices](../slices.md), only the anchor's replicas recover it, and their messages refer to an outcome that the receiver has. A large part goes only to its own replicas, from one replica of the anchor at a time.
- **Cost.** A large part waits for its sender's turn, 0.2 s for each MB. A transaction that a coordinator of 0.7.0 has proposed is recovered as before.
- **Test.** `LargeRecoveryScenarioTest.largeOutcomeOfAnAnchorIsCopiedFewTimesAfterACrash` counted 88 copies, and now 6. Three are needed. In four crashes of the tester's script, all requests succeeded at once, and the nodes sent at most 33 MB.
