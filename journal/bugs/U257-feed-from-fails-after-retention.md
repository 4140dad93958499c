# U257: `changes --from T --cursor-file F` failed once retention had passed T

- **Found by** a tester (a model), on unchanged nodes of release 0.7.0.
- **Symptom.** A consumer whose command line kept its `--from` could not restart, although its cursor was recent.
- **Cause.** The command opened a feed at T only to compare it with the cursor.
- **Fix.** `ChangeFeed.open` takes both, and reads only from the later one.
- **Cost.** None.
- **Test.** `ArchiveLogIT.feedHasTheChangesBeforeTheFirstBaseCopy`.
