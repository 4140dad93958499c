# W46: a constant does not match an imported mapped address

- **Found by** a tester (a model), who tried to break the fix of [W20](W20-copy-invented-values.md). Release 0.5.0 does not have it.
- **Symptom.** After `COPY FROM` of the key `::ffff:192.0.2.7`, a `SELECT` or `DELETE` with that constant misses the row, and `INSERT ... IF NOT EXISTS` is applied.
- **Cause.** `ScalarText` stores 16 bytes, as the Python driver does for a bound value. `Literals` reads the same text as the 4 bytes of `192.0.2.7`.
- **Fix.** Not tried. Two were rejected on paper. With 16 bytes for a constant, programs would miss the rows that their constants have already written.
  With 4 bytes for an import, and another spelling in exports, a file from another program with both keys would lose a row again, as in W20.
- **Test.** `CellTextTest.importedMappedAddressEqualsItsConstant`, expected to fail.
