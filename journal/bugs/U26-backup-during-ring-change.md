# U26: a backup failed while a node joined or left

- **Found by** a tester (a model).
- **Symptom.** With `max_concurrent_moves=1`, four of four backups ended as incomplete after five attempts.
- **Cause.** A range whose move had not started could be copied from the replica that was about to lose it. Each attempt lost some more.
- **Fix.** The backup asks for the planned ring, and prefers the replicas that keep the range.
- **Test.** `BackupTest.copiesNoRangeFromAReplicaThatIsPlannedToLoseIt`.
- **Cost.** One more admin request. If the plan replaces every replica of a range, its copy can still be lost in each attempt.
