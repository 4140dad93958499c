# W87: A failed condition on a static column showed no row

- **Found by:** A tester, which is a model, with an event-sourcing pattern.
- **Symptom:** A batch failed on `IF version = 1` for a static `version`, and returned null for the clustering key. Cassandra 5.0.9 returns the partition's first row. In a partition with rows but no static value, a single statement returned only `[applied]`, which means that the partition does not exist.
- **Cause:** The command read only the rows that its conditions name.
- **Fix:** If the conditions test only the static row of a partition, a failure also reads its first live row, in the same command, so a resend shows the same one. As in Cassandra, a request that names no clustered row sees only rows that an `INSERT` wrote, and null in their regular columns.
- **Tests:** `StaticConditionTest` has 16 answers that Cassandra 5.0.9 gave. The differential check no longer excuses this difference.
- **What remains:** The search for a row that an `INSERT` wrote ends after 16 KiB, because it blocks the partition. The search for a live row has the limit of `LET … LIMIT 1`. The static row is then shown alone, as it is until every node runs 0.7.0.
