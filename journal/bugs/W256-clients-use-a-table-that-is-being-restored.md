# W256: clients could use a table that was being restored

- **Found by** a tester (a model), on unchanged nodes of release 0.7.0.
- **Symptom.** Acknowledged writes to the target of a table restore were overwritten. A constraint that was added meanwhile was violated by restored rows, and a new comment kept the restore from resuming.
- **Cause.** Only the comment marked the table as incomplete, and no statement looked at it.
- **Fix.** The schema has [a typed state](../table-restore-state.md) for each unfinished restore. While it exists, every statement on the table is refused, except `DROP`.
- **Cost.** A table restore needs 0.8.0 on every node. One that 0.7.0 has left unfinished cannot resume.
- **Test.** `InterruptedRestoreIT` ends the command after every step, and tries reads, writes and schema changes each time.
