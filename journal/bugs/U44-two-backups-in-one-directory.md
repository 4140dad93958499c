# U44: two backups could write to one directory

- **Found by** a tester (a model), who read the code. Three tries on real nodes did not hit the race.
- **Cause.** The directory stayed empty from its check until the first range was copied.
- **Fix.** A backup creates the file `lock` exclusively, and deletes it when it ends.
- **Test.** `BackupTest.occupiesItsDirectoryBeforeItCopiesRows`.
- **Cost.** None.
