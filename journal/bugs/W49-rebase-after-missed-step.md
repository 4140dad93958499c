# W49: a restart after a missed clock step rebased ranges

- **Found by** a model that read the code. A developer (a model) showed it in the simulator. Four attempts on real nodes did not.
- **Symptom.** A replica had journaled timestamps from after `admin step-clock`, and restarted before it had stored the step. It rebased its ranges at its old time, so their
  time went back by the step, and expired cells could return.
- **Cause.** Every start took timestamps in the future for those of wrong clocks in release 0.4.0.
- **Fix.** A node stores that it has seen a member of that release, and rebases only until its engines have run for a minute after the upgrade.
- **Remaining, by the code.** Within that minute it is still possible after a step that adds no [gap](K6-uncounted-outage.md), if a second replica has missed the step too and confirms the old time.
  A replica journals no timestamp from after a gap before it has stored the gap.
- **Tests.** `ClockScenarioTest.replicaThatRestartsWithAMissedStepRebasesNothing`, `UpgradeTest.enginesMayRebaseOnlyUntilTheyHaveRunAfterTheUpgrade`.
- **Cost.** The file `membership/rebase`, only in a cluster that is upgraded from 0.4.0.
