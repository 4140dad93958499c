# W200: a repeated `migrate start` kept stale rows

- **Found by** a model that read the code. No release had it.
- **Symptom.** After a failed `start`, an operator lets the application write to Cassandra again, and repeats the command later. It succeeded, although the partitions that were copied in between lacked those writes.
- **Cause.** Only a complete migration was refused. Cassandra has no durable count of writes that would tell a resumption from a second attempt.
- **Fix.** `start` refuses tables of an earlier start, unless the operator passes `--resume` to state that the source is unchanged.
- **Test.** `MigrateIT`.
