# W250: a restored table lost its unique index

- **Found by** a tester (a model), on unchanged nodes of release 0.7.0.
- **Symptom.** A duplicate was accepted just after the command had printed "Restored". The build then found it, and removed the index.
- **Cause.** The command ended when the builds started.
- **Fix.** The command waits for the builds, and only then admits clients. If the archived rows themselves have duplicates, it fails and names the column.
- **Cost.** The command takes as long as the builds.
- **Test.** `InterruptedRestoreIT`.
