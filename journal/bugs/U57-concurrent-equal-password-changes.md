# U57: concurrent equal password changes got `ReadTimeout`

- **Found by** a developer (a model), on real nodes, from an earlier lead. It is a regression from the fix of [W54](W54-late-copy-of-truncate.md).
- **Symptom.** 2 to 8 threads of one Java session sent the same `ALTER ROLE ... WITH PASSWORD`, and 19 of 42 failed.
- **Cause.** Each has its own salt, so the loser of a CAS was still a change. It needed a resend for each winner, and the driver resends once.
- **Fix.** `PasswordChange` checks a hash that was stored since the statement started, and adopts it if it is of the same password. Afterwards none of 42 failed.
  Reusing the role's salt would save that check, but give all its passwords one salt.
- **Tests.** `ResentMetadataTest.passwordChangeThatLosesToAnEqualOneNeedsNoResend`, `passwordChangeThatLosesToAnotherPasswordStoresItsOwn`.
- **Cost.** One more hash for a statement that loses.
