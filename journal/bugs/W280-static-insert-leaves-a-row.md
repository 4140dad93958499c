# W280: an INSERT of static columns with an expression left a row behind

- **Found by** a tester (a model), on real nodes of 0.7.0.
- **Symptom.** After `INSERT INTO guilds (guild, leader) VALUES (1, coalesce(leader, 'alice'))` and `DELETE leader`, the partition still had a row, and `IF NOT EXISTS` failed.
- **Cause.** `ComputedWrite` wrote the row marker into the static row.
- **Fix.** It writes none there.
- **Cost.** A stored marker stays until its partition is deleted or its TTL ends. Ignoring it would make replicas of the two releases evaluate `IF EXISTS` differently.
- **Test.** `EvaluationOrderTest.staticInsertWithAnExpressionLeavesNoRowMarker`.
