# U53: a harmless resend gets `WriteTimeout` after an unrelated `ALTER`

- **Found by** a tester (a model), on real nodes. It comes from the fix of [W74](W74-late-copy-after-alter.md), which was kept because that bug gave wrong answers.
- **Symptom.** The Node.js Mapper resent inserts while a node was paused. After a `DROP` of a column that they did not name, about 20 got `WriteTimeout` in each of two runs.
  So did emulated resends of `INSERT JSON` after `ALTER TABLE ADD`, and of a type's value after `ALTER TYPE ADD`.
- **Cause.** The receipt's digest covers the whole encoded command, which those changes alter.
- **Fix.** `BindingDigest` covers only what the command writes: row keys, TTLs, column IDs and values. It omits types, the list of dropped columns, null fields, and the deletion of a column
  that has no cell in the stored row. A receipt stores no result, so the copy is answered by its own plan.
- **Tests.** `StampedWriteTest.copySucceedsAfterAChangeOfColumnsOrFieldsThatItDoesNotName`. Those of W74 and `lateCopyOfInsertJsonDeletesNoValueOfAnAddedColumn` show that a harmful copy is still refused.
- **Cost.** A write without a request ID that sets a column to null decodes its row once more.
