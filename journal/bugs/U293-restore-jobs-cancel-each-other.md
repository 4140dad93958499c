# U293: the nodes cancelled running restore jobs

- **Found by** a tester (a model), on unchanged nodes of release 0.7.0.
- **Symptom.** With `--parallelism 16`, a restore logged 1,653 cancellations, and took 62 s in place of 9.
- **Cause.** A cache of 64 entries held running and finished jobs, and cancelled those that it evicted.
- **Fix.** Only the lease ends a job. The command's `--parallelism` bounds their number.
- **Cost.** None.
- **Test.** `RestoreServiceTest.manyJobsDoNotCancelEachOther`.
