# U13: a full schema refused `DROP TABLE`

- **Found by** a model that tested real clusters.
- **Symptom.** Near 4 MiB, `DROP TABLE` would "grow the metadata".
- **Cause.** A former column is larger than a live one.
- **Fix.** The history has its own bound, and no longer counts towards the limit.
- **Test.** `FullSchemaTest`.
- **Cost.** The stored schema can be 386 KiB larger.
