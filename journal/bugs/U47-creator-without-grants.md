# U47: an interrupted CREATE leaves its creator without grants

- **Found by** a model that read the code. Another reproduced it on nodes in one process.
- **Symptom.** The roles become unreachable, or the coordinator stops, just after a `CREATE TABLE` or `CREATE KEYSPACE` has changed the schema. The creator then lacks its automatic grants, also after a resend with `IF NOT EXISTS`. Only a coordinator that survives adds a warning.
- **Cause.** The schema and the roles are separate registers, and `SchemaCommands.resetGrants` is a second write. Nothing stores who the creator was.
- **Fix.** That of [G8](G8-late-grants-of-a-creator.md), once every node runs 0.6.0. Test: `AccessControlTest.creatorHasItsGrantsAfterRepeatingAnInterruptedCreation`.
- **Rejected on paper.** Granting on a resend would let any role with `CREATE` take an existing table. Granting first would give the grants to the loser of a race.
- **Not affected.** `CREATE ROLE` is one write, and has no automatic grants.

**In 0.7.0.** This release [runs beside 0.6.0 only](../feature-level.md), so the schema and the grants always change in one command. The second write is deleted (`AccessControlTest`).
