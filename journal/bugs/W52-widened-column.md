# W52: Node.js truncated values of a widened column

- **Found by** a tester (a model). Release 0.5.0 has the same cause.
- **Symptom.** A column was dropped and added as `text` after `ascii`, `varint` after `bigint`, or a longer tuple. A running Node.js client then stored `Aukasz` for `Łukasz`.
- **Cause.** The new type reads the old encoding, so the ID stayed the same. That driver truncates what its old encoder cannot hold.
- **Fix.** For Node.js, the ID of a statement that binds such a column includes the new type, as in [W45](W45-renamed-field.md). `UNPREPARED` alone would not do, because the driver resends a batch with the old encoders.
- **Test.** `StalePreparedStatementTest.nodeJsWriteFromBeforeAWideningIsRefused`. `nodeJsWriteFromBeforeAWideningDuringAnUpgradeIsRefused` is expected to fail.
- **Cost.** Those statements fail until a new client prepares them. A widening before every node runs 0.6.0 changes no ID.

**In 0.7.0.** This release [runs beside 0.6.0 only](../feature-level.md), so every such change alters the ID, also during an upgrade (`StalePreparedStatementTest`). An upgrade from an earlier release needs a restart of the clients.
