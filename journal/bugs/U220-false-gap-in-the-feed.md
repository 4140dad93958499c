# U220: the feed stopped at a gap that the archive did not have

- **Found by** an independent tester, which is a model, in three of three runs with faults.
- **Symptom.** After a node's restart, `rondo changes --follow` reported a permanent gap, and advised a `--from` that would skip real changes. It also reported holes that an upload closed seconds later.
- **Cause.** Joined intervals kept the start of the first one. If that lacked a stuck token, a complete interval with the same start was discarded. So coverage was judged by another rule than reading.
- **Fix.** `LogInterval.findCommonRuns` derives the coverage from the chains that readers use, for restores too. Joining discards nothing. A hole is a gap once an object is missing or the log is 20 s beyond it.
- **Tests.** `ArchiveTest.intervalThatLacksOneTokenHidesNoCompleteOne` and `holeInTheLogIsAGapOnlyOnceAnUploadIsOverdue` fail without it. `LogIntervalTest` checks random intervals. The tester's three archives now read to their ends.
