# U35: one range without a survivor blocked the recovery of all

- **Found by** a model.
- **Symptom.** On six nodes with three lost, `recover-range` refused every range, also those with a survivor. No option helped, and the ring could never change again.
- **Cause.** A loss declares all its nodes lost at once, so it must force every range that they leave without a majority. It could force a range only onto a node that held it.
- **Fix.** Such a range continues empty on an active node. It is listed as `all rows (no copy)`, and needs `--accept-partial-copies`. A joiner's or leaver's copy is preferred.
- **Tests.** `RangeRecoveryTest.rangeWithoutSurvivorNeedsConsentAndBlocksNoOtherRange` and `LossScenarioTest.rangeWithoutSurvivorContinuesEmptyAndReleasesItsTransactions`.
- **Cost.** None. At least one remaining node must run 0.6.0.
- **Real nodes.** With six nodes and three lost, 16 of 32 ranges continued empty, the others kept their rows, and the ring became stable.
