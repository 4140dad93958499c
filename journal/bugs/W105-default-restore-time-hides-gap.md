# W105: a restore without `--time` hid a gap

- **Found by** a tester (a model), on the archive of real nodes. No release had it.
- **Symptom.** With one log segment deleted or emptied, `restore --verify-only` succeeded for a time four minutes before the end of the log, and named no object. A restore chooses its time in the same way.
- **Cause.** The default was the end of the last restorable period, however much of the log followed it.
- **Fix.** If a gap follows that time, the command fails with the known missing objects and the time to pass as `--time`. A hole in the last 20 s of the log does not count as a gap.
- **Test.** `ArchiveTest.defaultTimeIsRefusedIfAGapFollowsIt`.
