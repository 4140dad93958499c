# U325: a batch was refused for a day after its unique values had expired

- **Found by** a model that reviewed the fix of [W237](W237-expired-unique-value-has-two-owners.md), which had caused it. No release had it.
- **Symptom.** A batch that gave 1,400 expired values to 700 rows exceeded the limit of 2,048 indexed values.
- **Cause.** The tokens of former owners counted toward that limit, and each recently expired value now has one.
- **Fix.** From feature level 0.8.0, only the values count.
- **Cost.** Such a transaction can have up to 2,048 more tokens.
- **Test.** `UniqueOwnerTest.formerOwnersDoNotCountAsWrittenValues`.
