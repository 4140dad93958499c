# W316: an event showed a row that the previous event had deleted

- **Found by** the developer (a model), by reading, and confirmed in a unit test.
- **Symptom.** A request that deleted a range and then wrote a row in it published `delete_range`, and then an `upsert` whose `before` was the deleted row. A consumer that keeps totals subtracted that row twice.
- **Cause.** Every previous row was read from the state before the request.
- **Fix.** A row in a range that the request deletes has no previous value.
- **Cost.** None. It holds once the rolling upgrade is complete, because the size of the changes decides where a transaction ends.
- **Test.** `FeedTablesTest.rowAfterADeletedRangeHasNoPreviousValue`.
