# W36: a prepared write dropped a new field

- **Found by** a model that tested real clusters.
- **Symptom.** After `ALTER TYPE ADD`, acknowledged writes of Node.js and gocql stored null in the new field.
- **Cause.** Only a change of the result columns led to `UNPREPARED`, so the drivers went on encoding the old fields.
- **Fix.** A statement that binds a user-defined type gets `UNPREPARED` too. The Python driver keeps its old metadata even then, and Node.js may have encoded already, so their values without the new field are refused. A node cannot tell whether the application had set the field. Node.js also gets `UNPREPARED` at its first such execution on each connection: a tester (a model) showed that after a restart it prepares in the background, keeps its old metadata, and was then refused for good.
- **Regression.** The first version sent `UNPREPARED` after any change of the table. A tester (a model) showed that Python cannot prepare again in some batches, or in a session without a keyspace.
  Now a column that the statement names must have changed its type. Any change still counts once the history of former columns is half full, because it may have lost that column.
  Release 0.4.0 records no former columns, so an `ALTER TYPE` that ran on it is not detected.
- **Tests.** `writeIsUnpreparedAfterItsTypeGainsAField`, `writeStaysPreparedIfItsTypeIsUnchanged` and `writeIsUnpreparedAfterItsFormerTypeIsEvicted` in `StalePreparedStatementTest`.
- **Cost.** After `ALTER TYPE ADD`, a Python application must prepare such statements again, even if it never sets the field. The first batch of a Node.js client is refused, because that driver resends it with the old fields.
