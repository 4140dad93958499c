# W82: a failed import overwrote a later one

- **Found by** a tester (a model). Release 0.5.0 has it too.
- **Symptom.** A node paused, and `COPY FROM` failed with "importing it again is safe". The second import succeeded. When the node resumed, about 30 of 1,000 rows returned to an earlier line of the file.
- **Cause.** The import left its unanswered writes unsettled. Their receipts name the driver, so those of another process did not stop them.
- **Fix.** It writes through `rondo-client`, and settles every write before it ends. So it also finishes while a minority is paused.
- **Test.** `ConcurrentChangesIT.resumedNodeUndoesNoRowOfASuccessfulImport`.
- **Cost.** Each row stores a request outcome for a day, instead of a receipt for an hour.
- **Limit.** A killed import, or one without a majority, cannot settle its writes, like any client. The latter says so.
