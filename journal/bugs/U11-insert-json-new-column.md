# U11: `INSERT JSON` missed a new column

- **Found by** a model that tested real clusters.
- **Symptom.** A lagging node answered `Invalid` after the `ALTER` had returned.
- **Cause.** Only an unknown name in the statement made a node fetch the schema, not one in a value.
- **Fix.** `UnknownNameException` does so for columns and fields in JSON, and for a bound value with more fields than its type.
- **Test.** `SchemaVisibilityTest`.
- **Cost.** Such an error takes one read of the metadata.
