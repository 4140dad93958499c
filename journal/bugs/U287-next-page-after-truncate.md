# U287: the next page of a read failed after a `TRUNCATE`

- **Found by** a tester (a model), on release 0.7.0.
- **Symptom.** The page got `Invalid`, where Cassandra returns an empty one.
- **Cause.** A paging state has the table's ID, which `TRUNCATE` replaces.
- **Fix.** A client's state with a retired ID continues at the same primary key of the current table. An empty page would have been simpler, but would end a read silently after a table is dropped and restored. The nodes' own scans still fail, and start again.
- **Cost.** The state of another table is no longer refused once that table is gone.
- **Test.** `LaterPageTest.readContinuesAtItsKeyAfterATruncation`.
