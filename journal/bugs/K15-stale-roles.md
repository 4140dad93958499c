# K15: an old grant or password worked until gossip arrived

- **Found by** the developers (models), as a documented limit.
- **Symptom.** After an acknowledged `REVOKE` or change of a password, a node that had missed it still served the role.
- **Cause.** A node asked the cluster only before it refused a statement or a login.
- **Fix.** Such a change raises the schema fence, and waits for every majority. A node stores the roles before the schema, so one that passes the fence has them, and
  checks the statement again. A login first reads the metadata, or else any range. Leases would have stopped all requests without the metadata majority.
- **Test.** `RevocationTest`.
- **Cost.** These changes need a majority of every range, change the schema version and restart writes in flight. Concurrent logins share one more read, and
  a node that reaches no majority accepts none.
- **Limit.** An open connection of a dropped role can read an isolated node's system tables. Certificates cannot be revoked; that would be a feature.
