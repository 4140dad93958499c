# U80: retention deleted what a running restore needed

- **Found by** a tester (a model), on real nodes.
- **Symptom.** With `--retention 10s`, a table restore whose command was paused for 40 s failed and left an incomplete table. Repeating the command failed too.
- **Cause.** `Retention` did not know the times of unfinished restores.
- **Fix.** A restore stores a hold in the archive (`PointHold`, `RestoreHolds`). The same run, paused for 45 s, then restored all 100,000 rows.
- **Tests.** `ArchiveTest.retentionKeepsHeldPointUntilItsHoldIsRemoved` and the two that follow it. No automated test pauses the command.
