# W134: a restore by ingestion reported success with rows missing

- **Found by** `ArchiveIT.directoryArchiveOutlastsKillAndDecommission` at `76c90071`. It did not fail again in two runs, one of them at that commit.
- **Symptom.** After an interrupted and resumed cluster restore, about a quarter of the wallets shown in the failure were missing.
- **Cause,** found by reading. A job asked whether its imports were durable right after sending the last rows of its last range. An import counted only its closed files, so it said yes while those rows waited for a backlogged row store or were being written to a file. The confirmation then removed the job, which cancelled the import. In that test each job has one range, and the resumption played no part.
- **Fix.** An import counts its pending rows too, and the confirmation requires a complete import, not only a valid one.
- **Test.** `ImportScenarioTest.importIsDurableOnlyAfterItsLastRows`, which fails without the count.
