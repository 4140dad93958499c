# W342: an index answered without the entries that `recover-range` had lost

- **Found by** a model that compared the documentation with the promises. The manual only told operators to create each index again.
- **Symptom.** A query by index omitted rows that existed, and a unique index accepted duplicates.
- **Cause.** A recovered range can lack an entry whose row survives. It can also return a row to a value whose entry another range has deleted, so a loss in any range concerns every value.
- **Fix.** A build records the time of the latest loss before its scan, and starts again after a later one. A coordinator refuses queries by an older index, and tells a command to refuse its claims as a stored outcome.
  Each node also marks such indexes in the schema within a second, so that a backup or the archive keeps the refusal. `TRUNCATE` ends it.
- **Rejected.** An automatic rebuild: the loss can leave duplicates, for which a build removes a unique index, and no client would see that error.
- **Cost.** Those requests fail until the operator drops and creates the index.
- **What remains.** A loss before feature level 0.8.0 is not counted, because nothing shows whether an index was created again after it. A coordinator that has yet to learn of the loss still answers from healthy ranges.
- **Test.** `IndexLossTest`.
