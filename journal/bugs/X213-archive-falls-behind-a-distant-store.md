# X213: the archive falls behind a distant store

- **Found by** a tester (a model), on release 0.7.0.
- **Symptom.** Against a mock of S3 with 100 ms for each request, the intervals between surveys grew without bound. Above 250 ms, the log fell behind too.
- **Cause.** A survey deletes each stream's merged segments with one request after another, and the next survey waits for ten times the duration of the last. A node also seals a segment every 500 ms whatever its backlog, and uploads each with two requests in sequence.
- **Fix:** none yet.
- **Test.** `S3FaultTest.deletionOfOneStreamKeepsUpWithItsSegments` expects the excess of deletion requests. Only a script on real nodes shows the lag of the log.
