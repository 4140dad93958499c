# W301: after `recover-range` from a rebooted survivor, a restore had rows from the future

- **Found by** a tester (a model), on unchanged nodes of release 0.7.0.
- **Symptom.** The survivor had been off for 75 s. A restore to a time before the loss had none of the 303 rows of that time, and 194 later ones. The feed skipped all new changes. Both exited with 0.
- **Cause.** The survivor resumes at its own last cluster time, so the new loss epoch uses cluster times again that the log already has. Readers joined the periods of both epochs, and mixed their clock samples.
- **Fix.** `LogFork` finds such an overlap in the listing, also in archives of 0.7.0. Readers see only the current branch, with a gap at the fork. A restore takes the abandoned branch if only that has its date. A cursor on the abandoned branch gets a gap error, and later cursors carry the loss epoch. A first version took every overlap for a step back of the clock. But a new log starts at the survivor's last watermark, so most recoveries overlap, and that version lost restorable times and repeated changes of other ranges. Stepping the clock in `recover-range` was rejected, because it needs the store and repairs no existing archive.
- **Cost.** After any recovery with data loss, each listing passes over all intervals several times. A cursor that has passed a fork has a further field, which 0.7.0 refuses.
- **Test.** `ArchiveTest.recoveryThatSetsClusterTimeBackKeepsBothBranchesApart` and `recoveryFromALaggingSurvivorKeepsEarlierTimesAndRepeatsNoChange`.
