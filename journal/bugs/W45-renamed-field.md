# W45: a prepared write stores null in a renamed field

- **Found by** a tester (a model), who tried to break the fix of [W36](W36-prepared-write-drops-field.md).
- **Symptom.** After `ALTER TYPE RENAME`, Python's prepared writes and the first batch of Node.js stored null for a value under the new name. Release 0.5.0 does so too.
  A Node.js client that still uses the old name now stores null at once, because it is made to prepare again. Under 0.5.0 it did so only after its next preparation.
- **Cause.** These drivers match fields by name, drop unknown ones, and resend with their old metadata after `UNPREPARED`. A rename keeps the number of fields, which is all that a node can check.
- **Fix.** For these two drivers, the statement's ID includes the renamed fields. Python's old ID is always refused, because that driver reports a changed ID as an error and still sends the write.
  Node.js keeps its old ID with new metadata, so it is refused only for null in a renamed field.
- **Open.** A rename before every node runs 0.6.0 changes no ID, so statements from before it stay unprotected. The first version did change it, and a tester (a model) showed that new sessions then failed on the older nodes.
  `renameDuringAnUpgradeKeepsTheIdOfRelease05` expects that failure.
- **Cost.** After a rename, a Python application must prepare again, and a running Node.js client cannot bind null to the field. The schema has up to 2 KiB more, which earlier releases keep.
- **Tests.** `writeFromBeforeARenameIsAppliedIfItCannotHaveLostTheField` and `pythonWriteWithTheOldNameOfAFieldIsRefused` in `StalePreparedStatementTest`.

**In 0.7.0.** This release [runs beside 0.6.0 only](../feature-level.md), so every such change alters the ID, also during an upgrade (`StalePreparedStatementTest`). An upgrade from an earlier release needs a restart of the clients.
