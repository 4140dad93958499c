# U322: a retry gets a second timeout beside another thread's equal write (open)

- **Found by** a tester (a model), on real nodes at `113c7224`. Release 0.7.0 did not have it.
- **Symptom.** Two threads of one Java session append the same value to one list, or insert the same values with `now()` into one partition. Up to 2% get `ReadTimeout`, and are not applied. With four threads or more, none failed.
- **Cause.** The other thread's write is stamped between a challenge and its retry, and its connection then stays idle, so its response is unacknowledged. The retry is the same frame as a resend of that write ([W207](W207-permit-outlives-its-connection.md)). Two threads seldom share a connection, so the session does not count as sending equal writes concurrently.
- **Why it is open.** Running the retry would let a resend apply twice after a loss that its node has not noticed. A plug-in avoids it.
- **Test.** `ResentWriteTest.retrySucceedsAfterAnUnacknowledgedEqualWriteThatWasStampedSinceItsChallenge` expects the failure.
