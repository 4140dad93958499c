# W205: a resent append of the Java driver applied twice after `UNPREPARED`

- **Found by** `simulate --drivers`, seed 1312 at `9fa440ff`. Earlier campaigns had stopped at 2,500 seeds of other schedules.
- **Symptom.** A connection closed under an append that was marked as idempotent. The resend was challenged with `UNPREPARED`, the first copy ran meanwhile, and the retry ran too.
- **Cause.** Any retry skipped the check of earlier responses. Only a retry after `ReadTimeout` proves that the request is no resend.
- **Fix.** A retry whose only challenge was `UNPREPARED` asks the witnesses again.
- **Cost.** One more question to a witness for a repeated append or counter update of the Java driver. Not measured; the main job has neither.
- **Test.** `ResentWriteTest.retryOfAChallengedResendOfJavaDoesNotRepeatTheAppendOfItsEarlierCopy`.
