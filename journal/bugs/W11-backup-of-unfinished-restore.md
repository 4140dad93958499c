# W11: a half-restored cluster could be backed up

**Found by.** A tester (a model), on real nodes.

**Symptom.** The backup succeeded, and restored as complete with a tenth of the rows.

**Cause.** Nothing read the restore flag in the schema of a backup.

**Fix.** The backup checks the flag in the linearizable reads on both sides of its point, so it protects clusters of release 0.5.0
too. Verification and restore refuse an existing backup that has the flag.

**Test.** `BackupTest.refusesClusterWithUnfinishedRestore` and `earlierBackupOfUnfinishedRestoreFailsVerification`.

**Cost.** None.
