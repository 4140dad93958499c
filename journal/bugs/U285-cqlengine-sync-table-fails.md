# U285: cqlengine's second `sync_table` failed

- **Found by** a tester (a model), on release 0.7.0.
- **Symptom.** With a tuning option such as `gc_grace_seconds` in a model, `sync_table` raised `KeyError` once the table existed.
- **Cause.** cqlengine compares each option with the table's metadata, and `system_schema.tables` had null for the options that Rondo ignores.
- **Fix.** They have Cassandra's default values.
- **Cost.** A model with another value sends an `ALTER TABLE` without an effect at each `sync_table`.
- **Test.** `CqlengineTest` in `driver-tests/python/test_plugin.py`.
