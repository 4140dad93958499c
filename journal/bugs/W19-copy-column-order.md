# W19: `COPY FROM` swapped columns

- **Found by** a model that tested real clusters.
- **Symptom.** Without a header, the values of a table with a static column went to other columns.
- **Cause.** The order came from the driver, which sorts static and regular columns together.
- **Fix.** `CopyTarget` sorts as `SELECT *` does.
- **Test.** `ShellIT.importWithoutHeaderHasStaticColumnsAfterThePrimaryKey`.
- **Cost.** A file that 0.5.0 exported from such a table without a header has the old order, and needs a column list.
