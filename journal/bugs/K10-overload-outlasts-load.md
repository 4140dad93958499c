# K10: overload outlasts its load

**Found by** the developers (models). **Open; no fix was tried.**

**Symptom.** 24 simulated nodes with slow CPUs serve ten trades a second on 200 tokens. After one burst of 400, every trade of the next 8 s fails, four fifths as `UNAVAILABLE`, with all nodes up.
That is with the fix of [K9](K9-burst-of-trades.md).

**Likely cause**, from reading the code: `FailureDetector` caps a peer's timeout at a third of the request timeout, so a peer with a longer queue counts as dead.

**Test.** `SaturationScenarioTest.overloadOfManyCoordinatorsEndsWithItsLoad`, which is expected to fail.
