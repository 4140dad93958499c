# W331: a restore without `--time` hid the lost end of some ranges' log

- **Found by** a tester (a model), as a lead.
- **Symptom.** After two nodes' latest segments were deleted, `restore --verify-only` succeeded for an earlier time, and named no gap.
- **Cause.** A gap needed a later interval of the same range. Only the feed also compared the ranges with each other.
- **Fix.** The default time is refused if it is 20 s before the end of the median range. The loss of most ranges' last objects still looks like the end of the archive.
- **Cost.** While a range without a majority holds the archive back by that much, a restore needs `--time`.
- **Test.** `ArchiveTest.defaultTimeIsRefusedIfSomeRangesEndLongBeforeTheOthers`.
