# G1: a role with only `SELECT` stored outcomes

- **Found by** a tester (a model), on release 0.5.0.
- **Symptom.** Read-only transactions with a request ID stored 286 MiB, and made another role's credit `APPLIED` without applying it.
- **Cause.** Permissions came from the tables that a statement writes, and such a transaction writes none.
- **Fix.** A transaction without writes needs `MODIFY` on some table if it has an ID, in the text or the payload. A role that may write any table could still take another's ID: that is [K14](K14-abort-by-another-role.md).
- **Test.** `AccessControlTest.readWithARequestIdNeedsModify`.
- **Cost.** Read-only roles must omit the ID.
