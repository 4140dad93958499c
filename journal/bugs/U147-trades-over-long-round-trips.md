# U147: trades through one coordinator fail over round trips of 300 ms

**Found by** `scripts/measure-regions trade`: three nodes 300 ms apart, and 200 uniform trades a second among 2,000 players.

**Symptom.** Through one coordinator, the median was 0.96 to 1.14 s in three runs, and 109 to 320 of about 2,400 trades got `Overloaded`, with the reason `contention` in the two runs whose metrics were read. Through all three, the median was 304 ms, with no error. No answer was wrong.

**Open.** The likely cause is the coordinator's queue of conflicting transactions, in which each waits a round trip for the one before it. Whether the credits of flow control changed this is unknown: the only earlier run had two coordinators, and no error.
