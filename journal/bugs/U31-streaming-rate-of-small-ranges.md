# U31: copies of small ranges exceeded the streaming rate

- **Found by** a tester (a model): 18 MB in 2 s at `streaming_bytes_per_second=1MiB`.
- **Cause.** A session waits after each chunk. The wait after its last one was lost, and a small range has only one.
- **Fix.** The next session with the same source and priority inherits that wait.
- **What remains.** Each concurrent session, at most eight for an event loop, can be one chunk ahead of the rate.
- **Test.** `StreamingRateScenarioTest`.
- **Cost.** Such copies take the time that the rate implies.
