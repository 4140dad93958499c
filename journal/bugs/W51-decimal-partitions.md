# W51: `IN` and `GROUP BY` merged decimal partitions

- **Found by** a tester (a model). Release 0.5.0 has it too.
- **Symptom.** The keys 1.0 and 1.00 are two partitions, but `GROUP BY` merged them, and a `SELECT` or `DELETE` with `IN (1.0, 1.00)` reached only the first.
- **Cause.** Both compared values, whereas a partition is identified by its bytes.
- **Fix.** A group ends with its partition, and `IN` on a partition key drops only equal bytes. Cassandra 5.0.9 groups likewise, but its `IN` skips the second key, which is now a listed difference.
- **Test.** `SelectTest.equalDecimalsOfDifferentScalesAreDifferentPartitions`.
- **Cost.** None.
