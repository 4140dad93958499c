# U62: CAS loops with millisecond timestamps got `WriteTimeout`

- **Found by** a tester (a model), on release 0.6.0.
- **Symptom.** 1 to 2% failed with `ThreadLocalTimestampGenerator` and `force-java-clock`.
- **Cause.** Equal timestamps counted as copies, although that driver gives each copy a new one.
- **Fix.** Its fingerprints omit the timestamp, so such writes are ordinary repeats. See the [history](../write-histories.md).
- **Test.** `timestampsThatDoNotAdvanceAreNotRefused`.
