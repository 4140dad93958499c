# W46: a constant does not match an imported mapped address

- **Found by** a tester (a model), who tried to break the fix of [W20](W20-copy-invented-values.md). Release 0.5.0 does not have it.
- **Symptom.** After `COPY FROM` of the key `::ffff:192.0.2.7`, a `SELECT` or `DELETE` with that constant misses the row, and `INSERT ... IF NOT EXISTS` is applied.
- **Cause.** `ScalarText` stores 16 bytes, as the Python driver does for a bound value. `Literals` reads the same text as the 4 bytes of `192.0.2.7`.
- **Fix.** Either reading makes some programs miss the row, so an import refuses that text in a primary key, a set element or a map key, and names both unambiguous forms. Elsewhere it means what the constant does, as in 0.5.0.
  An export writes the 16 bytes in hexadecimal. Giving constants 16 bytes was rejected: programs would miss the rows that they have already written.
- **Tests.** `CellTextTest.refusesMappedAddressAsAKey` and `importedMappedAddressEqualsItsConstant`.
- **Cost.** A file with such keys must be edited, and other programs do not read the hexadecimal form.
