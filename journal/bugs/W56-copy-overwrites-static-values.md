# W56: the documented copy during dual writes overwrote static values

- **Found by** a model that read the manual.
- **Symptom.** Copying an old row with `INSERT ... IF NOT EXISTS` replaced a newer static value of its partition.
- **Cause.** The condition tests only the row, as in Cassandra.
- **Fix.** The procedure copies static columns by a statement of their own, whose condition tests the static row.
- **Test.** `WriteTest.conditionalInsertOfStaticColumnsKeepsNewerValues` runs the new procedure. No code changed.
- **Cost.** One more write for each partition.
