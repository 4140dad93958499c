# U91: a `TRUNCATE` timed out just after a decommission

**Found by** `ArchiveIT.directoryArchiveOutlastsKillAndDecommission`, once, while other integration tests loaded the machine.

**Symptom.** The `TRUNCATE` that follows `admin decommission --wait` got `WriteTimeout`, with three nodes up.

**Open.** The cause is unknown, and so is whether 0.6.0 does the same. The test is unchanged, and can fail again.
