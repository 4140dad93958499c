# W80: a delayed `CREATE` or `DROP` erased an acknowledged `GRANT`

- **Found by** a tester (a model).
- **Symptom.** A node paused during `CREATE TABLE IF NOT EXISTS`. Through another, the same statement and a `GRANT` succeeded. When the first resumed, the grant was gone in 15 of 50 trials.
- **Cause.** After its schema change, a `CREATE` or `DROP` revoked every grant on the name, whenever it had been made.
- **Fix.** Grants are revoked only if a read of the schema, between the read of the roles and their CAS, shows that the resource is absent. A `CREATE` does that before
  its schema change, so a new table never has the grants that an interrupted `DROP` left. Afterwards it only adds those of its creator.
- **Test.** `AccessControlTest.pausedSchemaChangeRevokesOnlyEarlierGrants`.
- **What remains.** The creator's grants are [a second write](U47-creator-without-grants.md). If it is delayed, it can follow a `REVOKE`, or [another role's new table of that name](G8-late-grants-of-a-creator.md).
- **Cost.** A `CREATE` fails if the roles are unreachable. The `DROP` of a resource with grants takes one more round.
