# K14: a role could abort, or take the ID of, another role's request

- **Found by** the developers (models), as a documented limit.
- **Symptom.** A role with `MODIFY` on one table predicted a UUID, and queried its status or wrote with it. Another role's request on another table was then refused.
- **Cause.** An outcome decided every request with its token and UUID.
- **Fix.** An outcome has an owner: a role, and tables that it may modify. It decides the requests of that role, and those that name such a table. A row holds one outcome
  for each unrelated owner. An ID for each role would be simpler, but a resend under a second role would apply twice, and a query by it would answer `ABORTED` for an applied request.
- **Test.** `RequestOwnerTest`.
- **Cost.** With logins, a command carries the names of its role and tables, and so does an outcome, unless the role may modify all keyspaces. Owners need 0.6.0 on every node.
- **Limit.** A role that may modify a request's table can abort it, as it can delete its rows. A query on `system.transactions` names no table. If the role's own request has not run,
  it gets the status of another role's request with that ID on any table that both may modify.

**Regressions, found by a tester (a model).** A superuser got no status on a table that the request had only read, and a role's `ABORTED` became `APPLIED` after a grant. Both are fixed.
A role also got `ABORTED` for another role's request on other tables, which was then applied. IDs of version 7 cannot be predicted, so they have no owner again. For version 1
no fix exists: the query must answer `ABORTED` in case the request is its role's own, and that must not stop the other role's. `reportedAbortOutlastsAGrant` has the expected failure.
