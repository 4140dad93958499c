# W15: an old prepared write stored a field as another type

- **Found by** a model that tested real clusters.
- **Symptom.** A type was created with `int`, `float` and `int`. An `INSERT` of 5 from the second definition stored 1084227584. Reordered fields were swapped.
- **Cause.** The ID's suffix hashed only the type's name, and a field that had moved counted as compatible.
- **Fix.** A moved field is a conflict. The suffix includes the former type's structure where the name is ambiguous, and the history keeps each name's types in order. Hashing the current structure was rejected, as `ALTER TYPE ADD` would change the ID.
- **Test.** `StalePreparedStatementTest.valuesOfAnEarlierTypeOfTheSameNameAreNeverStored`.
- **Cost.** On a column with such a past, statements have other IDs than in 0.5.0. They can fail with "ID mismatch" during the upgrade, and until the application prepares them in a new session.
