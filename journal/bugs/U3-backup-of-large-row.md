# U3: one large row made every backup fail

**Found by.** A tester (a model), on real nodes.

**Symptom.** A row of 14.5 MiB failed the backup with a JSON error.

**Cause.** Its Base64 text exceeded Jackson's default limit for a string.

**Fix.** The mapper has no such limit, since the HTTP server bounds bodies. A restore sends a large row by itself, and the server
makes fewer copies of an answer.

**Test.** `BackupTest.copiesTheLargestRow`.

**Cost.** None.
