# W230: a write whose fingerprint collided was acknowledged and never stored

- **Found by** a tester (a model), on release 0.7.0.
- **Symptom.** One client wrote two values in turn, whose 34-bit fingerprints were equal. The row kept the first.
- **Cause.** `ChangeCheck.isInEffect` took the second for a copy whose effect was still in place, by hashes alone.
- **Fix.** No write is acknowledged without running. A match with a lower timestamp is known to be a collision, so the write runs; any other gets `WriteTimeout`. See [the audit](../copy-proofs.md).
- **Cost.** A real copy that a changed type binds to other bytes gets that error too. Nodes keep the old rule until the last one is upgraded.
- **Tests.** `FingerprintCollisionTest`, and `DuplicateWriteTest.copyThatIsBoundToOtherBytesHasAnUnknownOutcome`.
