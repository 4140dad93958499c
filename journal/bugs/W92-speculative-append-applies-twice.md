# W92: a speculative append applies twice

- **Found by** `simulate --drivers`.
- **Symptom.** A list append that has no request ID and is wrongly marked as idempotent can be applied by both its first and its speculative execution. This affects the Java driver, gocql, and a Node.js batch whose two executions were both prepared again.
- **Cause.** These copies have different timestamps, so the second looks like the client's next append.
- **Status.** Open. A plug-in avoids it, and so does not marking appends as idempotent.
- **Test.** `CampaignTest.speculativeAppendIsAppliedOnce` expects the failure. Campaigns count it as `SPECULATIVE_APPEND_REPEATED`.
- **No fix exists without an ID.** Another model read 45 such histories. In most, each of the two executions was challenged, and both retries were in flight at once. Two threads that append the same value send those frames, and need both to apply.
  Challenging a retry again after an equal write has run would make it rarer, but not close it: the first response may be delayed for any time.
