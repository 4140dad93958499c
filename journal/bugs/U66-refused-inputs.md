# U66: Two inputs were refused without being documented

- **Found by:** A tester, which is a model.
- **Symptom:** A tuple written as `'0:0'`, and `timestamp - 10us`, got `Invalid`.
- **Fix:** `TupleText` parses Cassandra's string form of a tuple. Test: `WriteTest.tupleCanBeWrittenAsString`.
- **Not a difference:** Cassandra 5.0.9 refuses `timestamp - 10us` too: in a selector, on a descending column, in a `WHERE` bound and in three forms of a written value. Only its error code differs.
