# W351: a migration completed although Cassandra had taken writes since the start

- **Found by** a model that read the docs.
- **Symptom.** A write to a partition that was already copied never arrived, and `status` showed the table as complete.
- **Cause.** Writes were checked only before the start.
- **Fix.** `start` stores each Cassandra node's write counts in the table's option. A node that finds all rows copied compares them, and after a write it leaves the table incomplete and reports that in `status`, until the operator passes `--resume --no-write-check`. Measured on 5.0.9: `coordinator_write_latency` counts plain writes and batches, but neither conditional writes nor counter updates. `local_write_latency` counts all, but also the read repairs that the copy causes, so it decides only for counters or beside writes to `system.paxos`. Write times would miss deletions and depend on clocks, and a digest of the rows changes when a cell expires.
- **Cost.** Up to about 15 bytes of schema for each table and Cassandra node, until the table is complete. A migration with this check needs the feature level of 0.8.0. The counts are lost when a node stops, and omit `TRUNCATE`, so those writes still go unreported.
- **Test.** `TableCopyTest.writeToTheSourcePreventsCompletion`; [`migration_limits.py`](../scripts/migration_limits.py).
