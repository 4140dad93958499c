# U51: a backup failed while one replica had a full disk or lost packets

- **Found by** a tester (a model), on real nodes.
- **Symptom.** `admin backup` used up its five attempts in 3 of 3 runs with one full disk, and in 5 of 5 with 5% or 20% loss on one node's links. With that node dead, it succeeded.
- **Cause.** A range that falls behind the watermark loses its history, and the backup copied only that range again. A full node loses each range at its next write, so every attempt lost more.
- **Fix.** Sources are ordered by their failures. From the third attempt on, a range is also copied again if another replica has failed less often than its source.
- **Failed attempt.** Under packet loss, ranges lag on the healthy nodes too. With waits of 3 s and 15 s for them, 4 of 5 backups still failed: catch-up does not restore the history. The waits were removed.
- **Second fix.** The backup pins the history at every live replica, and continues the outcomes at another when their source has lost its own. That needs replicas of 0.6.0.
- **Tests.** `BackupTest.survivesNodeOnWhichMoreRangesLagInEachAttempt`, `survivesOneRangeThatLagsInEachAttempt`, and `BackupScenarioTest.outcomesContinueAtAPinnedReplicaAfterTheirSourceHasLagged`. On real nodes, 5 of 5 backups with 5% or 20% loss restored to the expected state. The tester's script with a full disk passes with 256 and 4,096 ranges.
- **Cost.** A backup that needs a third attempt can copy more rows again. The pins take two small requests for each range, and two more in each pass in which it was written.
