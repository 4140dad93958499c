# U264: raising the streaming rate does not resume a throttled join (open)

- **Found by** a model that tested 0.7.0.
- **Symptom.** After 10 s at `streaming_bytes_per_second=1KiB`, a join stays stalled at the default rate.
- **Cause.** `Throttle` and `CopySession` keep the time at which the old rate allows the next chunk.
- **Attempts.** None yet. Resetting both when the rate changes is not enough: a source that learns the rate later than its receiver sends another long delay, so a waiting receiver must ask it again.
- **Test.** `ThrottleTest.higherRateShortensTheWaitForEarlierChunks`, which is expected to fail.
