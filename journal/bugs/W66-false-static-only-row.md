# W66: A scan returns a static-only row that never existed

- **Found by:** A tester, which is a model, after the fix of W16.
- **Symptom:** Batches alternated between an item with a count of 1 and no item with a count of 0. Behind the item lay 200 expired rows. Some scans returned a count of 1 without an item.
- **Cause:** The first fetch ended among the expired rows. The next read the newer static row, but only the rows after that position.
- **Fix:** If several fetches of a partition show no live row, `ScanSource` reads it again in one piece. Comparing the static rows would miss a row that moves behind the scan. Expired rows that do not fit one read are deleted first.
- **Tests:** `ScanTest.staticOnlyRowIsFromOneInstant` and `rowThatMovesBehindAScanYieldsNoStaticOnlyRow` fail without the fix.
- **Cost:** One more read of such a partition. If it holds over 16 MiB of cells of dropped columns, or of expired rows while nodes of 0.4.0 remain, it is read in passes until its frontier has not risen between the starts of two, as in `OptimisticSnapshot`.
- **Regression, fixed:** At first that scan always timed out. A tester (a model) showed it. Test: `ScanTest.staticOnlyRowIsReturnedAfterRowsOfADroppedColumn`.
- **Regression, fixed:** It still timed out while its token was being written. The scan now removes the cells of dropped columns, as the sweep would, until one read covers the partition. Test: `ScanTest.scanPassesRowsOfADroppedColumnWhileTheirTokenIsWritten`.
- **What remains:** It removes nothing while nodes of 0.4.0 remain, or while a majority of some range has not confirmed the last schema fence, because a statement could still read the column.

**In 0.7.0.** The cases beside an earlier release are gone, because this release [runs beside 0.6.0 only](../feature-level.md).
If one read does not cover the partition, the scan now reads it from a [snapshot](../partition-snapshots.md), which needs neither a confirmed schema nor a pause in the writes. It no longer removes
dropped cells, so beside nodes of 0.6.0, which keep no snapshots, it needs such a pause. Test: `ScanTest.scanPassesRowsOfADroppedColumnWhileTheirTokenIsWritten`.
