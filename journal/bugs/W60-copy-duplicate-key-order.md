# W60: the first duplicate of an import could win

- **Found by** a tester (a model).
- **Symptom.** With the decimal clustering keys 9.5 and then 9.50, a third of the rows kept the first value.
- **Cause.** The import ordered only the writes whose keys had equal bytes.
- **Fix.** It compares decoded keys, without the scale of decimals, the order of sets and maps, or trailing null fields.
- **Test.** `ShellIT.importKeepsTheLastRowOfAKeyWithSeveralSpellings` and `CellTextTest.spellingsOfOneKeyHaveOneCanonicalValue`.
- **Cost.** The shell decodes each key.
