# U21: with one slow replica, an ALTER made writes to other tables time out

**Found by.** A tester (a model), on real nodes. Release 0.5.0 has it too.

**Symptom.** With a link delay of 900 ms on one node, ten `ALTER TABLE` statements made 11 to 18 writes through a healthy node time out.

**Cause.** The coordinator voted for its proposal, and the other prompt replica refused it with `StaleSchema`. The proposal then waited for
the slow replica, whose vote could still make a majority.

**Fix.** After such a refusal, `Proposal` counts only prompt replicas as possible voters. It invalidates the transaction, and the write is planned again.
Refusals for other reasons still wait for a slow replica, since a new attempt may get the same refusal.

**Test.** `SchemaFenceScenarioTest.oneInformedReplicaSufficesWhileTheOtherIsSlow`.

**Cost.** A write that the slow replica would have accepted takes a second attempt.
