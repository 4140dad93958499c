# U65: An aggregate over a large partition was refused

- **Found by:** A tester, which is a model.
- **Symptom:** `SELECT min(number), max(number)` of one partition with 150,000 rows of 1 KB got `Invalid`, for the limit on a snapshot.
- **Cause:** The snapshot was one fetch, which had to fit the heap.
- **Fix:** A replica [keeps the snapshot](../partition-snapshots.md), and the coordinator reads it in chunks.
- **Tests:** `SnapshotStreamTest`, `SnapshotScenarioTest` and `RowSnapshotTest`.
- **Measured:** On four nodes that shared three cores, while one client moved coins between the first and the last row, the query took 1.0 to 1.2 s through three nodes and 2.5 s through the fourth, and every sum was exact. One Cassandra 5.0.9 node without the writer took 0.6 to 0.9 s. These are single runs.
