# W260: `migrate start --resume` reset the options that it omitted

- **Found by** a model that tested 0.7.0 against Cassandra 5.0.9.
- **Symptom.** A migration from an unrepaired keyspace started with `--consistency ALL`. After `--resume --rows-per-second 0` it ended as complete, with 6,000 of 8,000 rows.
- **Cause.** The command sent its defaults, and `ALTER TABLE` replaced the whole option. `--source-keyspace`, `--source-config` and the rate were reset alike.
- **Fix.** `ALTER TABLE` keeps each omitted key. `--resume` reads the stored options from `system_views.migrations`, because it also needs them to connect and to create the remaining tables.
- **Cost.** `--resume` needs nodes of 0.8.0.
- **Test.** `MigrationEditorTest.omittedOptionKeepsItsValue`, `MigrateIT`.
