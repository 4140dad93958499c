# X230: a small batch that violated a unique index stopped its coordinator

- **Found by** a tester (a model).
- **Symptom.** A batch of 70 KB claimed 1,000 values whose rows had keys of 120 KB. The coordinator ran out of memory.
- **Cause.** The command returned the keys of all owners, for the next attempt to declare. The unique entries, which hold those keys, were not measured either.
- **Fix.** From feature level 0.8.0, a request is `Invalid` once those keys exceed 16 MiB. Unique entries count in the size check, and a repair of them takes half as many rows, because each can add an owner.
- **Cost.** A request that reads more than 64 rows and unique entries is measured first. Before, only its rows counted.
- **Test.** `UniqueOwnerTest.keysOfOwnersAreBounded`.
