# U241: a write times out just after another replica is killed

**Input.** `RebuildIT` in a full run of `.ci/run` at `3df27bdb`. One Java client sends plain writes and deletions without request IDs, one at a time, and node 3 is killed between two of them.

**Got.** One of the 200 writes after the kill got `WriteTimeout`. The test passed at `54f88115` among other tests, and once alone at `3df27bdb`. It is unchanged.

**Cause.** The nodes' logs were not kept, so this is the one cause that was found and forced. The test's seed deletes row 1 in the 91st write before the kill, and again in the 94th after it.
If the first went through node 3 less than about 3 s earlier, the second was refused as a possible speculative copy, because its witness did not respond ([U32](U32-repeated-writes-get-errors.md)).
[A client](../scripts/RepeatAfterKill.java) that forces this schedule got `WriteTimeout` from release 0.7.0 in three of three runs.

**Fix.** If the witness's machine refuses connections, its process has closed those of its clients too. A write that only its own client's writes have preceded since is then challenged at once, as after any closed connection.
The same client's deletion now takes about 50 ms.

**Rejected.** Waiting until the equal write is 2.5 s old would let a speculative copy run if its driver has a longer timeout.

**Cost.** A speculative copy whose first execution died with its coordinator can undo a concurrent write of the same session. A firewall that rejects only the connections between nodes looks like an exit.

**What remains.** After another client's write, or if the witness is paused or cut off, the repeat is refused as before.

**Tests.** `ResentWriteTest.deletionIsRepeatedJustAfterTheCoordinatorOfTheLastOneHasExited`, and the one after it for the refusal. The simulator reports no exits.
