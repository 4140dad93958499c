# K14: a role can abort another role's request, and could take its ID

- **Found by** the developers (models), as a documented limit.
- **Symptom.** A role with `MODIFY` on one table predicted a UUID, and queried its status or wrote with it. Another role's request on another table was then refused.
  After the write, its status was `APPLIED`.
- **Cause.** An outcome decided every request with its token and UUID.
- **Fix, for writes.** The outcome of a request with a version 1 ID has an owner: a role, and tables that it may modify. It decides the requests of that role, and those that name such a table.
  A row holds one outcome for each unrelated owner. An ID for each role would be simpler, but a resend under a second role would apply twice.
- **Tried and undone, for aborts.** With an owner, an abort did not stop other roles. A tester (a model) then got `ABORTED` for another role's pending request, which was applied later.
- **No fix exists for aborts.** A query on `system.transactions` names no table, and finds nothing in two executions: the role's own request was lost, or another role's is still in transit.
  The first needs the final answer `ABORTED`, so the second gets it too. That answer is true only if the other request never applies. An error instead would leave the first without a final status.
  Refusing IDs from the future would stop most predictions, but also the queries of a client with a fast clock.
- **Tests.** `RequestOwnerTest`. `requestNeverAppliesAfterAnotherRoleWasToldOfItsAbort` covers the regression, and `roleCannotAbortARequestOnTablesThatItMayNotModify` is expected to fail.
- **Cost.** With logins, a command carries the names of its role and tables, and so does an outcome, unless the role may modify all keyspaces. Owners need 0.6.0 on every node.
- **Limit.** If the role's own request has not run, a query on `system.transactions` gets the status of another role's request with that ID on any table that both may modify.

**In 0.7.0.** Fixed by a narrower meaning of `ABORTED`. An abort has an owner again: it stops the requests of the querying role, and those of any role that name a table which the querying role may modify. The answer speaks for exactly those requests. IDs of version 7 have owners too, because a role could learn one and use it first. With logins, each such command and outcome carries the names of its role and tables. Test: `RequestOwnerTest`, for both versions.

**Review.** Another model read that fix. `ABORTED` agrees with the data if the query comes from the request's role, or from one that may modify a table of the request.
It can disagree for a use that the manual of 0.6.0 allowed: a reconciliation role with `MODIFY` only on its own table queries `system.transactions` for another role's request that is still in transit.
It gets `ABORTED`, and the request then applies, as `roleCannotAbortARequestOnTablesThatItMayNotModify` asserts. So the argument above still holds, and the fix replaces a refused request by a misleading status.
Only the upgrade step in the changelog prevents that. For a request that has already run, such a role gets an error, which makes the missing grant likely to be noticed.

**Why that role gets no error.** A query by transaction ID that finds nothing is the same frame on the same state whether the role's own request was lost or another role's is in transit. So one of three properties must go:

| Given up | Effect |
|---|---|
| A role settles its own request by transaction ID | An error for the unrelated role is one for every role that may not modify all tables. P3 and the plug-ins' status call would fail for each such service. |
| An unrelated role cannot abort a request | As in 0.6.0. A grant that restores the first property would have to go to every service, with the same effect. |
| `ABORTED` holds for requests outside the role's tables | Chosen. Such a query already fails for every request that has run, so no working program relies on it. |

`statusThatAnUnrelatedRoleGetsAgreesWithTheData` is expected to fail.

## Second check

A third model checked the table above, by reading. It holds for the ID `<token>:<UUID>`, which released clients compose themselves, so no node can learn more from their query.
It does not show that no fix exists, for two reasons:

- The wrong answer is the price of a requirement. If any role's query aborted the request, as in 0.6.0, every answer would be true.
- An ID that also named a table of the request would keep all three properties: the query would need `MODIFY` on that table, as `SELECT transaction_status(?) FROM` a table does. The plug-ins get their IDs from a node, so they could have such IDs.
  It was not built. Older IDs would still need one of the three choices, so the bug would stay open for them, and released versions of `rondo-client` cannot parse a longer ID.

## In 0.8.0

`ABORTED` is true again. Of the three properties above, an ID without a table gives up the second.

- **Fix.** A query by such an ID aborts the request for every role. It also widens an abort that the role has left with a query on one of its own tables, or fails if another role's request has run since.
  That step changes what a replica computes, so it is a new `AbortScope`, used once all nodes run 0.8.0.
- An ID may name a table. Its query needs `MODIFY` on that table, and its abort has an owner. With logins, nodes give the plug-ins such IDs.
  A `DROP` revokes the grants on a table, so after a change of that table a role without the grant is treated as if the ID named none.
- **Cost.** A role that may modify any table, and knows the token and UUID of a pending request, can abort it by omitting the table. So the table prevents mistakes, and no attack. The request is refused, and no answer is wrong.
  The plug-ins' IDs have 74 random bits. Taking an ID with a write is still impossible.
- **Tests.** `RequestOwnerTest.statusThatAnUnrelatedRoleGetsAgreesWithTheData` now passes. `roleCannotAbortARequestOnTablesThatItMayNotModify` and two others now use an ID with a table.
