# X12: Prepared statements exceed their cache

- **Found by:** A tester, which is a model, on release 0.5.0.
- **Symptom:** 270 batches of `INSERT JSON` on a table of 1,000 columns exhausted 4 GiB.
- **Cause:** An entry was weighed by its text, but each `INSERT JSON` and `SELECT *` has a plan for every column.
- **Fix:** All `INSERT JSON` of a table share `JsonColumns`. Both plan caches weigh tokens and what a plan derives from the schema. Descriptions of columns are limited, and large ones are not cached. A literal of a user-defined type keeps no term for omitted fields.
- **Tests:** `StatementExpansionTest.preparedStatementsOnAWideTableStayWithinTheirCache` and `descriptionOfTheResultColumnsIsLimited`.
- **Cost:** The caches hold fewer plans with many columns.
