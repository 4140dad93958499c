# W235: resends applied twice on a connection that had carried no write

- **Found by** a tester (a model), on release 0.7.0, with the Python driver's defaults.
- **Symptom.** A connection stalled for 5 s and closed. 299 of 300 resent appends to a busy partition applied twice. With a client clock that was 10 s fast, one sufficed.
- **Cause.** The history had dropped their entries. The check then relied on a write's delay, which it measured against the fastest write of that connection, and those were all resends.
- **Fix.** A history stores a [horizon](../copy-proofs.md) of the driver timestamps that it has dropped, and challenges any write at or below it. That also covers Node.js, and the late originals of Java.
- **The same mistake elsewhere.** A copy that did not appear late prolonged a TTL. A retry was exempt from entries that were dropped after its challenge. An old equal write was ignored by a measured time.
  The refusal of one write exempted any other with its timestamp.
- **Cost.** 24 bytes in each history, and challenges for clients whose clocks are behind the others'.
- **Tests.** In `ResentWriteTest`: `lateCopyOfAFastClock…`, `resendsThatWereDelayedTogether…`, `retryRunsAfterManyWritesToItsPartitionBecauseItsResendCannot`, `refusalOfOneCopyExemptsNoOtherWriteWithItsTimestamp`
  and `timestampFromTheFuture…`. `DuplicateWriteTest.copyProlongsNoTtl`.
