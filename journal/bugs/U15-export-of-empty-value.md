# U15: the export from Cassandra crashed on an empty value

- **Found by** a model that tested real clusters.
- **Symptom.** A zero-length timestamp ended `COPY TO` with an exception.
- **Cause.** The formatter assumed the length of the type.
- **Fix.** Such a value is exported as null, as drivers read it. Inside a collection or a key, the import then names the line.
- **Test.** `CellTextTest.formatsZeroLengthTimestampAsNull`.
- **Cost.** None.
