# W29: recover-range kept the staler of two survivors

**Found by.** A tester (a model) left it as a lead, and a developer (a model) reproduced it on real nodes.

**Symptom.** With five replicas, one was killed, 40 rows were written, and three others were lost. The command kept the replica
that had none of the rows, although the fifth had never been down. The rows were within the reported loss.

**Cause.** Completeness advances only with barriers, so the two were equal, and the lower node ID won.

**Fix.** The survey also reports the last applied timestamp, which breaks that tie. Two survivors that each lack other writes are
not merged.

**Test.** `LossRulesTest.lastAppliedWriteDecidesBetweenEquallyCompleteReplicas`.

**Cost.** Trailing fields in `SurveyReply`, which earlier releases ignore.
