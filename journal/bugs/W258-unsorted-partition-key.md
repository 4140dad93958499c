# W258: a migrated row with an unsorted set in its partition key was unreachable

- **Found by** a model that tested 0.7.0 against Cassandra 5.0.9.
- **Symptom.** The statement that read the row in Cassandra found nothing in Rondo, `IF NOT EXISTS` applied again, and `compare` saw no difference.
- **Cause.** Cassandra hashes a set inside a tuple as it is bound, and the copy stored those bytes. Rondo sorts a bound set, which gives another token. Maps and empty timestamps in a key differ alike.
- **Fix.** Such a row is refused by `--check`, the copy and `compare`. The requests for it have another token, which the row would not block, so `start` itself reads each table whose key type allows one, and creates nothing if it finds one. Copying it to the sorted key is unsound: a request cannot know which tokens of the source hold its rows, and two partitions can become one. Hashing keys as they are bound would hide rows that Rondo already stores.
- **Cost.** The pause of a migration includes a scan of those tables.
- **Test.** `TableCopyTest.partitionKeyWithAnUnsortedSetIsRefused`; [`migration_limits.py`](../scripts/migration_limits.py).
