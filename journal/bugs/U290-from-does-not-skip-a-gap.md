# U290: the feed's `--from` did not skip a gap of the metadata range

- **Found by** a tester (a model), on unchanged nodes of release 0.7.0.
- **Symptom.** After `recover-range`, the named time led to a second gap, and the consumer lost half of the changes that the log had.
- **Cause.** The feed could start only at a base copy of the metadata range, as in [W249](W249-feed-skips-changes-before-the-first-base.md).
- **Fix.** That of W249, which also computes the schema at the end of a gap. Until the new copy exists, the feed says so and does not start.
- **Cost.** None.
- **Test.** `ArchiveLogIT.feedHasTheChangesBeforeTheFirstBaseCopy` and `checkFeedPassesDamage`.
