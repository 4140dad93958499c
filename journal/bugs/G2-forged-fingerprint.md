# G2: a forged fingerprint returned the stored result of another request

- **Found by** a tester (a model), on release 0.5.0.
- **Symptom.** A replay returned a row of a table on which the role had no grant.
- **Cause.** The fingerprint was Murmur3, which can be inverted. Its input did not escape strings either, so two statements could have the same text.
- **Fix.** Outcomes also store 128 bits of SHA-256 over an unambiguous text. If both sides have that digest, it alone decides. An outcome from before the upgrade has only the old hash, so that its resend works, and can be forged until it is deleted.
- **Test.** `RequestIdentityTest.collisionOfTheLegacyHashRepeatsNoResult` and `resendAcrossTheUpgradeAppliesOnce`.
- **Cost.** Outcome format 2: 16 more bytes in each outcome and command, and one SHA-256 for each request with an ID.
