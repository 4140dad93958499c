# U27: release 0.5.0 restored a backup whose outcomes it cannot read

- **Found by** a tester (a model).
- **Symptom.** After the restore, `transaction_status` of an applied request got `Invalid`.
- **Cause.** Outcomes have a new format, but the backup's version was still 3.
- **Fix.** It is 4, which release 0.5.0 refuses.
- **Test.** `BackupIT` checks the manifest's version.
- **What remains.** The command of 0.5.0 can back up an upgraded cluster, and writes version 3. Refusing it would stop scheduled backups, and that backup restores correctly into 0.6.0.
