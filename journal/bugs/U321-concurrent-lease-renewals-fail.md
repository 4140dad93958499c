# U321: concurrent renewals of one lease failed without a fault

- **Found by** a tester (a model), on real nodes at `113c7224`. Release 0.7.0 did not have it.
- **Symptom.** Threads of the Java driver sent the same `UPDATE … USING TTL 60 … IF …`. With 4 to 64 threads in two sessions, 0.6 to 4% got `ReadTimeout`, and the rate fell to as little as a sixth.
- **Cause.** So that no copy prolongs a TTL, a renewal counted as a change unless it was in its client's order. Concurrent ones were therefore challenged, and a retry that another renewal had overtaken got a second timeout. Conditional writes never count as sent concurrently, which exempts plain ones.
- **Fix.** A conditional write that changes no value and no TTL duration runs, unless it is late, has the timestamp of an earlier one, or has no equal write in the history.
- **Cost.** The copy of such a write can restart its TTL, as in 0.7.0, if it has a new timestamp. Java and gocql send one only if the write is marked as idempotent or a policy retries it.
- **Test.** `ResentWriteTest.conditionalRenewalOfATtlNeedsNoRetryAfterThatOfAnotherClient`.
