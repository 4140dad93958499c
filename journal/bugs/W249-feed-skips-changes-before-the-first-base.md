# W249: the feed skipped the changes before the first base copy

- **Found by** a tester (a model), on unchanged nodes of release 0.7.0.
- **Symptom.** A table got `cdc = true` while `archive start` was still copying. A consumer without a cursor got 38 of 100 changes, and exited with 0.
- **Cause.** The feed started at the first base copy of the metadata range, from which it takes the schema, and that range was copied last.
- **Fix.** The metadata range is copied first. That alone leaves some seconds, so the feed also starts where the archive's log does. It computes the schema of that time from the base copy, which has the revisions since the last snapshot, by removing those that the log has later. This also works on archives of 0.7.0. If a snapshot, which every 64th version is, has replaced them, the consumer gets a gap error with the time to start from.
- **Cost.** None measured.
- **Test.** `ArchiveLogIT.feedHasTheChangesBeforeTheFirstBaseCopy` keeps all base copies from being written until the table has been filled and truncated.
