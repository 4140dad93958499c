# G4: Abandoned queries block all logins

- **Found by:** A tester, which is a model, on release 0.5.0.
- **Symptom:** Two expensive queries on `system_schema`, by a role with no grant, blocked every new connection.
- **Cause:** They held the metadata threads, and nothing checked for a closed connection. A check alone would not stop a client that stays connected.
- **Fix:** `BoundedExecution` estimates the time of expressions and filters. A statement that computes far more than it reads starts again on separate threads, where a read ends with its connection or after 60 s. That also takes such statements off the event loops. Of a transaction that has run, only the computation of the result moves.
- **Tests:** `StatementExpansionTest.longComputation*`.
- **Cost:** Such a statement repeats its first 5 ms and its reads. The expressions of a write are limited to an estimated 2 s.
