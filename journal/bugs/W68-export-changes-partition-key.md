# W68: an export and import moved rows to other partitions

- **Found by** a tester (a model), on real nodes.
- **Symptom.** Node.js wrote 20 rows whose user-defined partition key omitted a field. After `COPY TO` and `COPY FROM`, it found none by that key.
- **Cause.** That driver encodes an omitted field with length -2, and the token depends on those bytes. The export wrote `null`, which the import encodes with -1.
  Absent trailing fields and the bits of a NaN were lost likewise.
- **Fix.** The export parses the text of each composite or floating-point partition key again. If the bytes differ, it writes them in hexadecimal, which the import reads.
  Normalizing keys on the nodes was rejected: stored rows would become unreachable, and drivers would route by another token.
- **Test.** `CellTextTest.exportKeepsTheBytesOfAPartitionKey`.
- **Cost.** Other programs do not read that form. Files of earlier exports lack the information.
