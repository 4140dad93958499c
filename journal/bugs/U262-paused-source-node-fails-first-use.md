# U262: one paused Cassandra node failed the first use of every partition

- **Found by** a model that tested 0.7.0 against Cassandra 5.0.9.
- **Symptom.** After a garbage collection in Rondo, reads of uncopied partitions failed, even if the paused node had no replica of them.
- **Cause.** Each page prepared its query, and relied on the driver's weak cache. The driver prepares on all nodes, and waits for each.
- **Fix.** The query is sent as text with bound values. Preparing it on one node would still wait if that is the paused one.
- **Cost.** Cassandra parses the query of each page.
- **Test.** The script `migrate-prepare-waits-for-paused-node`, against Cassandra. No test of the build covers it.
