# W146: a resent Node.js batch was applied twice after a challenge

- **Found by** `simulate --drivers`, in 1 of 300 seeds.
- **Symptom.** An append that was marked as idempotent was resent after a closed connection, and both copies applied.
- **Cause.** The resend overtook the original and was challenged. The driver gave its retry a new timestamp, so that no longer matched the original, which had run meanwhile.
- **Fix.** A retry is also compared with the timestamp that it had at its challenge. A match gets `ReadTimeout`, which a resend does not retry.
- **Failed.** `WriteTimeout` for that match failed valid batches in 2 of 200 seeds, because a new batch can be taken for a retry.
- **Test.** `ResentWriteTest.retryOfAChallengedNodeJsBatchDoesNotRepeatTheAppendOfItsEarlierCopy`.
