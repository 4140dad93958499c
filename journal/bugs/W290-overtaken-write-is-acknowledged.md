# W290 to W293: a retry that its session had overtaken was acknowledged without running

- **Found by** a tester (a model), on release 0.7.0, with the Java driver's defaults and no fault.
- **Symptoms.** An `INSERT` left no row marker (W290). An `UPDATE` passed no unique index and was missing from the feed (W291). A range `DELETE` deleted nothing (W292).
  After a write with a timestamp from the future, the next repeated write was lost (W293).
- **Cause.** `ChangeCheck.isOverwritten` counted a retry as applied just before a later write to the same cells. It compared 32-bit hashes that collide regularly, ignored every effect but the cells, and judged "later" by a measured delay.
- **Fix.** The shortcut is gone. Such a retry is challenged again, or runs. Upgraded coordinators stop using it at once.
- **Cost.** More challenges for threads that compete for a row.
- **Test.** `ResentWriteTest.retryThatItsClientHasOverwrittenIsNotAcknowledgedWithoutRunning`.
