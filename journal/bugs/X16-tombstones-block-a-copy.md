# X16: a long run of deleted rows prevented a copy

**Found by** a model tester, on real nodes: after 10 million deletes by key, a replacement node never finished.

**Cause.** The source needed longer for one chunk than the fixed timeout, and each attempt started over.

**Fix.** Each timeout of a copy doubles the next.

**Test.** `SlowTransferScenarioTest.replicaCatchesUpFromSourcesThatNeedLongForAChunk`.

**Cost.** After several timeouts, a copy takes longer to leave a failed source.
