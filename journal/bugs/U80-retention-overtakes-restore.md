# U80: retention deletes what a running restore needs

- **Found by** a tester (a model), on real nodes. Still open: retention obeys `RestoreHolds`, but the code that takes a hold was reverted with [W134](W134-ingested-restore-lacks-rows.md).
- **Symptom.** With `--retention 10s`, a table restore whose command was paused for 40 s failed and left an incomplete table. Its error says that repeating the command resumes it, but that fails too.
- **Cause.** `Retention` does not know the times of unfinished restores.
- **Workaround.** Raise `--retention` before restoring a time near the earliest one.
