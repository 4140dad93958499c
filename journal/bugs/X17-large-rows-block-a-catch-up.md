# X17: a replica that missed large writes never caught up on a slow link

**Found by** a model tester, on real nodes: four writes of 16 MB, at 200 Mbit/s.

**Cause.** A chunk delayed the pongs behind it, so the receiver suspected the source and started over. Each repeated request also got another copy of the chunk.

**Fix.** Each timeout or suspicion doubles the time before the next counts. A source repeats a chunk only after the receiver has answered a later ping. The repair of damaged rows had the same
fixed timeout, and now accepts late replies. Doubling that one failed the simulator's convergence check, because lost messages raised it too.

**Tests.** `SlowTransferScenarioTest.replicaCatchesUpOnLargeRows` and `largeDamagedRowIsRepaired`.

**Cost.** After several timeouts, a copy takes longer to leave a failed source.
