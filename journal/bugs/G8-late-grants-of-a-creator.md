# G8: the creator of a dropped table gets all permissions on a new one of that name

- **Found by** a tester (a model), on real nodes. Release 0.5.0 has it too.
- **Symptom.** A node paused during a role's `CREATE TABLE`. Another role dropped the table, created it again and wrote a row. After the node resumed, the first role read that row, in 25 of 31 trials.
- **Cause.** The creator's grants are a second write, which names the table and does not check that it is the same one.
- **Open.** No fix was tried. A read of the schema before that write would only narrow the window, since a `DROP` that revokes nothing does not change the roles' version.
  One command that writes both registers would fix this and [U47](U47-creator-without-grants.md).
- **Test.** `AccessControlTest.pausedCreationGrantsNothingOnALaterTableOfItsName` is expected to fail.
