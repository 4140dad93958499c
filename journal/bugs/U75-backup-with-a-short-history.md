# U75: a backup failed if the history lasted only seconds

**Found by** a tester (a model): one of four backups failed during a decommission, with `history_bytes=4MiB`.

**Cause.** An outcome can be copied once the watermark has passed it, which takes seconds. If the journal grew by
`history_bytes` meanwhile, the next checkpoint dropped the outcome right after its eviction, however fast the command was.

| [Script](../scripts/backup-during-decommission) at 6,000 ops/s, one run of four backups | Failed |
|---|---|
| 0.6.0 | 2 |
| The command polls every 200 ms, also between attempts. Not kept. | 1 |
| The limit spares the outcomes of the last 15 s that a backup has pinned, while the journal has space. | 0, and none retried |

**Cost.** A backup can now retain more than `history_bytes`, if that is less than 15 s of journal. One that falls further behind loses its history as before.

**Test.** `BackupScenarioTest.backupThatIsSecondsBehindOutlastsTheHistoryLimit`.
