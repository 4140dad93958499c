# W32: a resend after `ALTER TYPE ADD` was refused

- **Found by** a tester (a model), on release 0.5.0.
- **Symptom.** The resend of an applied write got "a different statement".
- **Cause.** The driver encoded the new field as null, which changed the hashed bytes.
- **Fix.** The [new fingerprint](G2-forged-fingerprint.md) ignores trailing null fields.
- **Test.** `RequestIdentityTest.addedNullFieldDoesNotMatter`.
- **Cost.** None of its own.
