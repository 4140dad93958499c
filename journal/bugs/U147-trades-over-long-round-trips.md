# U147: trades through one coordinator fail over round trips of 300 ms

**Found by** `scripts/measure-regions trade`: three nodes 300 ms apart, and 200 uniform trades a second among 2,000 players.

**Symptom.** Through one coordinator, the median was 0.96 to 1.14 s in three runs, and 109 to 320 of about 2,400 trades got `Overloaded`, with the reason `contention` in the two runs whose metrics were read. Through all three, the median was 304 ms, with no error. No answer was wrong.

**Cause.** Four commands that waited for others on their tokens stopped all further ones, and each waited for a round trip.

**Fix.** [Conflicting commands start](../conflict-window.md), in a window that grows with the round trip. In one run of each build, the median fell from 1,124 to 308 ms, and the errors from 271 to 0.

**Test.** `CommandWindowScenarioTest.conflictsOnALongLinkDelayNoOtherCommand`.
