# U263: a running copy kept its rate, and a column named `entries` was refused

- **Found by** a model that tested 0.7.0 against Cassandra 5.0.9.
- **Symptom.** `--resume --rows-per-second 0` left a slow copy slow. `start` refused a table with a column `"entries"`.
- **Cause.** `IntervalCopy` kept the table's definition of its start. The query quoted only the words that Rondo reserves.
- **Fix.** Each page takes the current definition, and every name that is sent to Cassandra is quoted.
- **Test.** `TableCopyTest.runningCopyTakesANewRate` and `queryQuotesAWordThatOnlyCassandraReserves`.
