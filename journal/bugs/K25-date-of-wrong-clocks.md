# K25: new request IDs are refused on a date that wrong clocks once showed

- **Found by** the project's developers (models), as a documented limit.
- **Symptom.** Clients, calendar time and cluster time were all ahead for more than a day, and the clocks were then corrected. When that date arrives, new IDs get "outcome is unknown".
- **Cause.** The outcomes of that period were deleted after their 24 hours, so the ranges' horizons contain its times.
- **Impossible with bounded storage.** A new ID and the resend of a deleted one differ only in their random bits. Applying the first and refusing the second takes a record of every
  deleted ID. While all clocks agree, no node can know that the period is wrong, so it would have to keep that record for all periods. Dropping the interval would let a resend apply twice.
- **Test.** `RequestRetentionTest.newIdAppliesOnADateThatFastClocksOnceShowed` is expected to fail.
