# U121: a ring change copies more ranges than its nodes gain

**Found by** `RingPlannerTest.everyChangeIsBalancedAndMovesLittle`, which drew the seed -138.

**Symptom.** Two nodes join five, and the ring then has three zones. The plan copies 6,154 ranges, and the test allows the 5,461 that nodes gain.

**Open.** Whether the planner or the test's bound is wrong is unknown. The test is unchanged, and fails whenever it draws such a seed.
