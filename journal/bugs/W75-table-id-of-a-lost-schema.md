# W75: a new table had the rows of another after `recover-range`

- **Found by** a tester (a model), on real nodes.
- **Symptom.** A table was created and written, and every node that knew its schema was lost. After `recover-range`, the next table that was created or truncated returned its rows, in 4 of 4 runs.
- **Cause.** `CREATE TABLE` raises no schema fence, so a replica can store the rows without the schema. The surviving schema assigned the same table ID again.
- **Fix.** Table IDs come in blocks of 2^20, and a block is used only while its index equals the number of the metadata range's losses, modulo 16. The skipped IDs count as retired, so their rows are reclaimed.
  A second tester (a model) showed the same after a backup and a restore, so a backup skips them too (`RestoreAfterLossIT`). Earlier releases do not skip them when they coordinate the statement.
- **Tests.** `RecoverRangeIT.newTableDoesNotGetTheIdOfALostTable`, `SchemaEditorTest.neverReusesTheIdOfALostVersion`. The tester's script passes with two and three lost nodes.
- **Cost.** The keys of a table that is created after such a loss are up to three bytes longer.
