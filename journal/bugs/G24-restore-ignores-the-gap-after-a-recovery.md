# G24: a restore without `--time` ignored the gap after `recover-range`

- **Found by** a tester (a model), on unchanged nodes of release 0.7.0.
- **Symptom.** The survivor had lagged by 15 s. The status had a gap of no length inside the restorable period, and a restore chose the time before the loss without a refusal.
- **Cause.** The new log started before the old one ended, as in [W301](W301-recovery-sets-the-archive-back.md).
- **Fix.** That of W301. A change of the loss epoch is also a gap at once, because no upload can fill it, and that gap lasts until the recovery.
- **Cost.** None.
- **Test.** `ArchiveTest.recoveryThatSetsClusterTimeBackKeepsBothBranchesApart`.
