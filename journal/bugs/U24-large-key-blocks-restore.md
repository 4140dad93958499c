# U24: a row with a large key made a backup unrestorable

- **Found by** a tester (a model), on real nodes.
- **Symptom.** A row with 10.7 MB of key and 16 MB of values was backed up, and every restore failed.
- **Cause.** The limit of an HTTP body, 32 MiB, allowed for the Base64 text of the largest value, but not of its key.
- **Fix.** The limit is 48 MiB, and a row with a large key is sent by itself.
- **Test.** `RestoreBodyTest`.
- **Cost.** A small heap gives up to 16 MiB more to HTTP bodies.
