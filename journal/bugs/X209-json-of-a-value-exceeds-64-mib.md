# X209: a value with more than 64 MiB of JSON stalled an index build and stopped the feed

- **Found by** a tester (a model).
- **Symptom.** `CREATE UNIQUE INDEX` on a duplicate of 5 KB in nested map keys blocked the replicas and never ended. `rondo changes` failed for good at a row with 12 MB of control characters.
- **Cause.** Both formatted the whole value in memory, the first for a message of 200 characters. Each level of map keys doubles the escapes.
- **Fix.** `JsonWriter` streams, also within keys. Messages stop it after their prefix; replicas do so from feature level 0.8.0. The feed streams long values, and prints one above 128 MiB as a blob.
- **Cost.** The feed formats a value above 1 MiB up to three times, on one thread.
- **Tests.** `UniqueOwnerTest` and `JsonLinesTest`.
