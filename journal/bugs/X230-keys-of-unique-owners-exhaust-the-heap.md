# X230: a small batch that violated a unique index stopped its coordinator

- **Found by** a tester (a model).
- **Symptom.** A batch of 70 KB claimed 1,000 values whose rows had keys of 120 KB. The coordinator ran out of memory.
- **Cause.** The command returned the keys of all owners, for the next attempt to declare. The unique entries, which hold those keys, were not measured either.
- **Fix.** From feature level 0.8.0, a request is `Invalid` once those keys exceed 16 MiB. More than 64 unique entries are measured first, and may have 32 MiB; with the general limit of 192 MiB, the batch still timed out. A repair of them takes half as many rows, because each can add an owner.
- **Cost.** A request with more than 64 unique values takes up to 17 more round trips, as one with so many partitions does.
- **Test.** `UniqueOwnerTest.keysOfOwnersAreBounded`.
