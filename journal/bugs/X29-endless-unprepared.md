# X29: `UNPREPARED` repeated for ever after a type change was reverted

- **Found by** a tester (a model).
- **Symptom.** A column was `uuid`, `timeuuid` and `uuid` again. A Node.js write from the second definition never returned.
- **Cause.** The current ID has no suffix, so the connection did not record its preparation, after which an outdated ID gets `Invalid`.
- **Fix.** A preparation that follows an outdated ID is always recorded.
- **Test.** `StalePreparedStatementTest.idOfARevertedTypeIsRefusedAfterOnePreparation`.
- **Cost.** None.
