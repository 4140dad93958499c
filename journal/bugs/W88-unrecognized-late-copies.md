# W88: late copies of unprepared writes and of unknown drivers undid later writes

- **Found by** a tester (a model), on release 0.6.0.
- **Symptom.** A later write was lost after a copy of an unprepared Java statement, of a Node.js batch that was prepared again, or of an unknown driver.
- **Cause.** A receipt assumed that these copies keep their timestamp, or are late.
- **Fix.** Any repeat is challenged unless its client has made all changes since, with lower timestamps. See the [history](../write-histories.md).
- **Test.** The resend scenarios; `batchOfNodeJsThatTwoStalledNodesHadToPrepareUndoesNothing`.
