# W17: a resend with a set in another order was refused

- **Found by** a tester (a model), on release 0.5.0.
- **Symptom.** Another process resent the same ID and set, and got "a different statement" for an applied write.
- **Cause.** The fingerprint hashed the bytes as sent.
- **Fix.** The [new fingerprint](G2-forged-fingerprint.md) ignores the order of sets and maps, bound or literal. An outcome that 0.5.0 stored has only the old hash, and still depends on the order.
- **Test.** `RequestIdentityTest.orderOfABoundSetOrMapDoesNotMatter` and `orderOfALiteralSetOrMapDoesNotMatter`.
- **Cost.** Bound collections are decoded once more.
