# W335: `rondo-client` omitted the rows of an applied write

- **Found by** a tester (a model), by reading release 0.7.0.
- **Symptom.** If a status query supplied the outcome, a `DELETE … RETURNING` or a transaction with a `SELECT` was reported as applied, with no rows. A claimed item would be lost.
- **Cause.** The client fetched the stored result only for a transaction with `ELSE`.
- **Fix.** It does so for every statement that may return rows. The fetch is repeated while a status query succeeds, so overload still makes no outcome unknown.
- **Cost.** One more request after such a timeout. If the result cannot be repeated, the write ends in `UnknownOutcomeException`.
- **Test.** `RondoClientTest.fetchesTheRowsOfAnAppliedWriteAlthoughTheFirstFetchTimesOut`.
