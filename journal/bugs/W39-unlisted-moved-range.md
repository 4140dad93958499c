# W39: recover-range rolled back ranges that it did not list

**Found by.** A tester (a model), on real nodes.

**Symptom.** Two nodes crashed before they learned that a move's joint phase had ended. The other two acknowledged writes, and
were lost together with the metadata majority. The command did not list those ranges, which served old values and reported applied
requests as `ABORTED`.

**Cause.** A joint range with a majority of its old replicas was taken to be intact, although the survivors' state may be stale.

**Fix.** If the metadata majority is lost, a joint range whose lost nodes are a majority of its new replicas is forced and
reported.

**Test.** `LossRulesTest.jointRangeWithLostTargetIsForcedIfTheStateMayBeStale`.

**Cost.** Such a range is forced even if the phase had not ended, which the survivors cannot know.
