# W13: gocql's retry policy reported an applied CAS as not applied

- **Found by** a model that tested real clusters.
- **Symptom.** With `SimpleRetryPolicy` and a paused majority, an uncontended `INSERT ... IF NOT EXISTS` returned false.
- **Cause.** The manual asked for a retry policy, and that one resends after `WriteTimeout`.
- **Fix.** `examples/go/retry_policy.go` resends only after a refusal, and the manual names it. The stock policies stay unsafe: without a request ID, a node cannot tell their resend from a new request.
- **Test.** `examples/go/retry_policy_test.go`. `ResentWriteTest.conditionThatGocqlRetriesAfterATimeoutIsNotReportedAsFailed` is expected to fail.
- **Cost.** The application gets the timeout.
