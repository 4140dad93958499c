# U121: a ring change copied more ranges than its nodes gained

**Found by** `RingPlannerTest.everyChangeIsBalancedAndMovesLittle`, which drew the seed -138.

**Symptom.** Two nodes join five, and the ring then has three zones. The plan copied 6,154 ranges, where nodes gain 5,461.

**Cause.** Where a zone had two replicas of a range, the planner chose greedily which to keep. A node could keep ranges that it then had to give away, while another dropped ranges that it lacked later.

**Fix.** Before it fills any vacancy, the planner passes ranges along paths of nodes that already hold them. That is a maximum matching in each zone.

**Tests.** `RingPlannerTest.ringThatGetsItsThirdZoneCopiesOnlyWhatNodesGain`. The unchanged property passed 2,000 consecutive seeds, and 3,678 more of small rings whose zones can empty or appear.
