# U348: a preferred coordinator that becomes slow keeps its role

- **Found by** a developer (a model), in the load simulator, as a cost of [stable homes](../homes.md).
- **Symptom.** The coordinator of a drop of 8,000 purchases a second became four times slower. 58% of the purchases failed while its peers were idle, against 24% before that change.
- **Cause.** Senders no longer judge a coordinator by its round trip. It declines only when its node sheds clients, which the simulator lacks. That was not tried on real nodes.
- **Fix:** none yet. The coordinator would have to tell its own slowness from a load that no replica can serve.
- **Test.** `SlowHomeLoadTest.dropLeavesAHomeThatBecomesSlow` expects the failures.
