# W245: an error that meant "not applied" for an applied write

- **Found by** testers (models), on release 0.7.0.
- **Symptom.** The plug-ins returned a plain error for an applied write: Java when a speculative copy reached a restarted node, Go when `Scan` failed, and Python when a refusal overtook the thread that had sent the copy.
- **Cause.** Java and Go listed the errors that leave an outcome open, and took every other as proof. So did Node.js, for a result that it could not decode. Python compared its refusals with a list that the driver extends only after it has sent a frame.
- **Fix.** Each plug-in now lists the errors that prove a refusal. Any other leads to a status query, and is returned as it is only if that status is not `APPLIED`.
  Python counts a copy before it is sent. Python and Node.js send no copy once the first attempt has ended.
  The Java driver can start a speculative execution after it has counted them for an error, so with speculation one node's refusal is followed by resends.
- **Cost.** In Go, `gocql.ErrNotFound` from an applied write is wrapped, except for a `DELETE … RETURNING` that found no row.
- **Tests.** "result cannot be decoded", "result exceeds 32 bits" and "the copy gets an unknown statement" in `driver-tests/resends/outcomes.py`; `test_refusal_that_overtakes_the_sending_thread_is_an_unknown_outcome`;
  `TestErrNotFoundIsReturnedOnlyIfNothingHasChanged`. The late speculative execution of the Java driver comes from reading, and no test forces it.
