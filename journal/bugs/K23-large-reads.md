# K23: large reads are slow or starve (partly fixed)

- **Found by** the project's own measurements; see [reclamation](../reclamation.md).
- **Symptom.** `LIMIT 1` behind 500,000 expired rows took 4.4 s.
- **Cause.** The query waited for a deletion of each fetch, which read the rows again.
- **Fix.** A query skips expired rows by higher limits, and deletes them after its answer, 256 KiB at a time. It waits for deletions only
  after a failed fetch, or from a quarter of the snapshot limit (2 MiB for several spans). The same query took 0.7 s. Of 32 at once, 6 got `Overloaded`, and 16 before. Each is one run on shared CPUs.
- **Test.** `ExpiryTest`.
- **Cost.** Such a query reserves more memory.
- **Open.** Longer runs of expired rows still wait. Large reads queue for up to 5 s, while the Java driver waits for 2 s (`ReadBudgetTest`, expected to fail):
  a shorter timeout would refuse reads that other clients get, and serving the newest first would end the documented arrival order.
- **Tried and undone.** The backoff of scans ignored stalls of more than twice the cost of the expensive requests in their window. On one node of one core, beside half of its peak, a count of 100,000 rows
  then took 8.6 s instead of 9.9 s, and 0.05 s when idle. With 20 clients, 9 of 39 counts succeeded instead of 8 of 37. Each is one run on a shared machine, and none ended within the Java driver's 2 s.
  So this is no fix. A larger share would come out of the latency of conditional writes.
