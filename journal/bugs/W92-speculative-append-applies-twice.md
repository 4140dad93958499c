# W92: a speculative append applies twice

- **Found by** `simulate --drivers`.
- **Symptom.** A list append that has no request ID and is wrongly marked as idempotent can be applied by both its first and its speculative execution. This affects the Java driver, gocql, and a Node.js batch whose two executions were both prepared again.
- **Cause.** These copies have different timestamps, so the second looks like the client's next append.
- **Status.** Open. A plug-in avoids it, and so does not marking appends as idempotent.
- **Test.** `CampaignTest.speculativeAppendIsAppliedOnce` expects the failure. Campaigns count it as `SPECULATIVE_APPEND_REPEATED`.
