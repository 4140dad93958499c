# W47: the resend of an applied write is refused once its rows have grown

- **Found by** a tester (a model). Release 0.5.0 has it too.
- **Symptom.** An `UPDATE` of 52 rows with a request ID was applied, and the rows then grew to 208 MB. Its resend got `Invalid`, while its status was `APPLIED`.
- **Cause.** The limit of 192 MiB is checked before the stored outcome is read, both by `InputSizeCheck` and by the execution.
- **Fix.** After either refusal, the coordinator looks up the stored outcome alone. [W18](W18-resend-after-schema-change.md) has the design and the cost.
- **Test.** `FirstAnswerTest.resendAfterItsRowsExceedTheLimitGetsTheFirstAnswer`.
