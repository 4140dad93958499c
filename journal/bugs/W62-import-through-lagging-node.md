# W62: an import through a cut-off node stored values as a former type

- **Found by** a tester (a model), as a variant of [W58](W58-lagging-node-gives-old-types.md).
- **Symptom.** After a table was recreated with `bigint`, the imported 100 became the bits of a double.
- **Cause.** The shell encoded by the contact node's metadata, and bound the bytes to a statement that another node had prepared.
- **Fix.** It compares the two before it writes. A file without a header or column list also needs the contact node to have fetched the schema.
- **Test.** `ShellPartitionIT.importThroughACutOffNodeNeverStoresAFormerType` and `CopyTargetTest`.
- **Cost.** Such an import fails until another contact node is used.
