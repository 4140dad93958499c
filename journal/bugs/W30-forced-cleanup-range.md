# W30: recover-range forced a range that was serving

**Found by.** A tester (a model) left it as a lead, and a developer (a model) reproduced it on real nodes.

**Symptom.** The leaver and one other replica were lost during the cleanup of a move. The range went on serving from its new
replicas. The command forced it onto one of them, and lost 6 of 383 acknowledged writes.

**Cause.** A cleanup needs a majority of the old replicas to end, and that was treated as a lost majority.

**Fix.** The command makes such a range `STABLE` on its new replicas, and records no loss for it. They decide the joint
transactions alone, as the old set does after a cancelled joint phase. The metadata range is still forced in that case, because
its own joint transactions may block the write of that change.

**Test.** `LossRulesTest.cleanupEndsWithoutLossIfTheNewReplicasHaveMajority`.
`LossScenarioTest.cleanupThatEndsWithoutItsOldMajorityKeepsEveryWrite` checks the history across that step, and passed 600 seeds.

**Cost.** None.
