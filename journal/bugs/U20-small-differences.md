# U20: small differences from Cassandra

- **Found by** a model that compared real nodes of both.
- **Symptom.** An error of `from_json` was `Invalid`, `counter_as_blob` took a bigint, a timestamp could not be assigned to a varint, and `DESCRIBE KEYSPACES` omitted `system_auth`.
  A second comparison with Cassandra 5.0.9 showed that JSON stored `-0.0` as `0.0`. By the source, gocql's zero time was refused in a field.
- **Cause.** Missing cases. JSON numbers passed through `BigDecimal`, which has no negative zero.
- **Fix.** Each follows Cassandra, and the zero time becomes null. An unknown field and a size limit in `from_json` stay `Invalid`.
- **Equal in both.** `to_date` before 1970, `IF tags < ['a']` on a null list, and regular columns of a partition with only static cells.
- **Kept, and listed.** Cassandra returns every row for `token(k) =` the lowest token, and adds a float to a decimal through a double.
- **Tests.** `EdgeCaseAnswersTest`, `OperandTest.zeroLengthTimestampInAFieldIsNull` and `SchemaVisibilityTest`.
- **Cost.** A key that JSON wrote as `-0.0` under an earlier release is `0.0`.
