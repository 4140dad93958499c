# W58: a lagging node made Node.js encode values as a former type

- **Found by** a tester (a model).
- **Symptom.** One node was cut off while a table was recreated with `bigint` in place of `double`. New clients then stored the bits of a double, also after the fault had ended.
- **Cause.** That node answered the new ID with `UNPREPARED`, and the `PREPARE` with the old types. Node.js keeps its ID and takes those types, and the other nodes trusted the ID.
- **Fix.** A node fetches the schema before it refuses another ID than its own, and before it answers the `PREPARE` that follows such an ID. If it cannot, the answer is `Unavailable`.
  `ALTER TYPE ADD` keeps the ID, so a Node.js client that keeps omitting a field gets `UNPREPARED` again.
- **Tests.** `laggingNodeNeverPairsANewIdWithOldTypes` and `nodeJsIsUnpreparedAgainIfItKeepsOmittingAField` in `StalePreparedStatementTest`.
- **Cost.** Each refusal of an outdated ID reads the schema from a majority.
