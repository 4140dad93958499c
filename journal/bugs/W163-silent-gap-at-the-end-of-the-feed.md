# W163: `rondo changes` ended with success before a gap

- **Found by** `ChangeFeedIT`, before the feed was merged.
- **Symptom.** After segments near the end of the log were deleted, the command printed the changes before them and exited with 0. The cursor did not pass the gap.
- **Cause.** It recognized a gap only by a later interval of the same range, and the last segments need not have one.
- **Fix.** `LogView.findGap` also reports a missing or damaged segment that was sealed after the cursor, and a range that ends 20 s before the median range. Without a cursor, the feed starts at the stored cutoff of retention, so a lost object cannot move its start.
- **Tests.** `ArchiveTest.missingSegmentIsAGapAlthoughItsRangeDoesNotContinue` and `rangeThatEndsLongBeforeTheOthersIsAGap`.
