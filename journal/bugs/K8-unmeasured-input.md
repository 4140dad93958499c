# K8: unmeasured rows exhausted every replica's heap

- **Found by** the project's audit; a model showed it on real clusters.
- **Symptom.** An UPDATE of 64 rows of 7 MB stopped all replicas, again at each restart.
- **Cause.** A request of up to 64 rows was not measured, rows could grow after the measurement, and the execution had no limit of its own.
- **Fix.** The rows are no longer decoded ([X2](X2-small-elements-exhaust-heap.md)). Once every node runs 0.6.0, the execution of a write counts its rows exactly
  (`ChunkedRead`) and refuses it above 192 MiB. It does not rely on the store's own estimate, which may differ between replicas. It asks four tokens
  at a time, and a node gathers one input above 16 MiB at a time (`InputLease`), because legal inputs also exceed the heap together.
- **Tests.** `LargeInputScenarioTest` and `LargeInputIT`.
- **Cost.** `ReadCommandRows` and `CommandRows` have new forms. Concurrent requests with very large inputs run in turn, and block their own partitions for longer.
  A refused write stores no outcome, so its status is `ABORTED`, as after the measurement.
- **What remains.** A write that was committed before the upgrade was complete has no limit, because an earlier release may have applied it.
  Its rows must fit the heap, as stored.

**Regression, fixed.** The window was always four tokens, so a request on 1,000 partitions took 250 round trips and timed out. A tester (a model) found it.
It now takes 16: `LargeInputScenarioTest.commandWithManyTokensGathersThemInFewRoundTrips`.

**Reads and reclamation, fixed.** Each span returns a row whatever its limit. So `LIMIT 1` over 16 rows of 15 MB loaded them all, timed out as a transaction, and blocked its partitions.
A read of one token, and a merged read, now ends at a common limit (`BoundedQuery`). A snapshot of several reads only those that a measurement has found to fit. A small snapshot's
command gives up above 1 MiB, and any other read, reclaim or prune above 192 MiB (`BoundedCommand`, tag 12). Tests: `LargeRowReadTest` and `BoundedReadScenarioTest`.
It costs a further fetch for such rows, and a measurement for each later page of a snapshot.
