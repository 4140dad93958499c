# W74: the late copy of a write ran again after `ALTER TABLE`

- **Found by** a tester (a model), before release 0.6.0.
- **Symptom.** The Node.js Mapper resent inserts while one node was paused. Then a column was dropped and added again, and the default TTL of another table was removed after its rows had expired.
  When the node resumed, 8 of 30 dropped values and 12 of 30 expired rows were back.
- **Cause.** A [recognized copy](W2-late-copy-of-a-write.md) may run if its rows are as the first copy left them. `DROP` and an expiry change no stored byte, and the copy was bound under the
  new schema, to the new column ID and without a TTL.
- **Fix.** The receipt's digest also covers the bound command. If the write calls `uuid()` or `now()`, it covers the TTLs and column IDs. That also stops a copy from swapping the fields of a type
  after `ALTER TYPE ... RENAME`. Counter updates are left out, because [a digest that differs permits them](W64-resent-counter-update.md).
- **Rejected.** Storing the schema version. Any schema change between two copies would then fail the resend.
- **Tests.** `StampedWriteTest.lateCopyFillsNoColumnThatWasDroppedAndAddedAgain`, `lateCopyRevivesNoExpiredRowAfterTheDefaultTtlIsRemoved`, `lateCopySwapsNoFieldsThatWereRenamed`.
- **Cost.** Each replica also hashes the command of a write without a request ID.
