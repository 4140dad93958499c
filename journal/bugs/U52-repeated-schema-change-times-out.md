# U52: a repeated schema change exceeds the Java driver's timeout

- **Found by** a tester (a model). It is a regression from the fix of [W54](W54-late-copy-of-truncate.md).
- **Symptom.** With a round trip of 60 ms and no fault, 9 of 10 `CREATE TABLE` and `DROP TABLE` that repeat within a minute get `DriverTimeoutException`.
- **Cause.** A first statement takes 1.5 s of the 2 s, of which the driver debounces its schema refresh for 1 s. A repeated one adds about seven round trips and 300 ms.
- **Open.** A longer request timeout avoids it. It has no test.
- **Attempt.** [A patch](../patches/overlap-response-transit.patch) counts the 250 ms from the check of the responses, and omits one read of the schema. It passes `ResentWriteTest`, but was not run on real nodes.
  By calculation it saves three round trips, which leaves the statement at about 2 s, and it shortens W54's margin by as much. It was not applied.
- **Not tried.** The earlier coordinator could report the age of its response, which would remove the wait and two rounds.
