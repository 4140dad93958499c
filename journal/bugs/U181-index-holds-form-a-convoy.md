# U181: the holds of index queries kept writers repeating

- **Found by** a developer (a model), as a cause of [U152](U152-unserved-requests-in-verify.md).
- **Symptom.** Without a fault, `verify --scenario index-ring` on four nodes and 4 CPUs ran five commands for each request, and one request in six timed out.
- **Cause.** A query placed an `InsertHold` at its third conflict, which one in eight reached. So a busy value always had a hold, its writers made 17 attempts, and that load caused more conflicts.
- **Fix.** A repeated snapshot keeps the rows of the last one, since a value often returns to them. The hold comes at the ninth conflict, which 0.2% of the queries reach.
- **What failed.** Without any hold, and without the former rows, one query in six of a non-unique index had nine conflicts or more, and about half of those timed out.
- **Cost.** A query of a value that gains a new row in every round trip takes six more snapshots.
- **Test.** `IndexTest.valueThatKeepsMovingBetweenTwoRowsIsFoundInTheSecondSnapshot`.
