# W134: a restore by ingestion reported success with rows missing

**Found by** `ArchiveIT.directoryArchiveOutlastsKillAndDecommission` at `76c90071`, the first run that read ingested rows back.

**Symptom.** After an interrupted and resumed cluster restore, about a quarter of the wallets shown in the failure were missing.

**Removed with its design.** `92d0d321` reverts [restores by ingestion](../restore-imports.md). The cause is unknown, and must be found before that code returns.
