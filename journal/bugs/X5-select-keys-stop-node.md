# X5: A SELECT with long keys stops its node

- **Found by:** A tester, which is a model, on release 0.5.0.
- **Symptom:** A SELECT of 7 KB on an empty table stopped its coordinator, and the retry stopped the next node.
- **Cause:** `IN` repeats each value in up to 8,192 keys. Above 64 MiB, `ReadCommand.encode` threw inside the engine, where every exception is fatal. `ReadCommand.execute` had the same limit, which a row with 16 MiB of key and 16 MiB of value could exceed after the commit (shown in a unit test only).
- **Fix:** `KeyBytes` and `ProgramBuilder` refuse a request while its keys and operands are expanded. `RoutingDatabase` encodes a command before the engine sees it. A committed read has no limit on its writer.
- **Tests:** `LargeKeysTest`.
- **Cost:** The keys of a SELECT are limited to 16 MiB, as those of a write always were. A read of several partitions is encoded twice.
