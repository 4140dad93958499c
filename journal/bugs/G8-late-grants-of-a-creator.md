# G8: the creator of a dropped table gets all permissions on a new one of that name

- **Found by** a tester (a model), on real nodes. Release 0.5.0 has it too.
- **Symptom.** A node paused during a role's `CREATE TABLE`. Another role dropped the table, created it again and wrote a row. After the node resumed, the first role read that row, in 25 of 31 trials.
- **Cause.** The creator's grants are a second write, which names the table and does not check that it is the same one.
- **Fix.** One command, `JointRegisterWrite`, sets the schema and the roles, and is conditional on both versions. Each `CREATE` and `DROP` of a keyspace or table uses it if logins are on.
  This also fixes [U47](U47-creator-without-grants.md). A read of the schema before the second write would only have narrowed the window.
- **Tests.** `AccessControlTest.pausedCreationGrantsNothingOnALaterTableOfItsName`, `creationRepeatsItsWriteAfterAConcurrentChangeOfRoles`; `RegisterTest.jointWriteAppliesToBothRegistersOrNeither`.
- **Cost.** A command tag, and a version of the roles for each such statement.
- **What remains.** Earlier releases cannot decode the command, so the grants are a second write until every node runs 0.6.0.

**In 0.7.0.** This release [runs beside 0.6.0 only](../feature-level.md), so the schema and the grants always change in one command. The second write is deleted (`AccessControlTest`).
