# U59: concurrent equal writes of Java got `ReadTimeout`

- **Found by** a tester (a model), on release 0.6.0.
- **Symptom.** About 1% of the writes of 300 threads to 100 flags failed.
- **Cause.** A retry was refused again, and the driver retries once.
- **Fix.** A write that may be a retry gets no second timeout. It is overwritten by its client's later write, gets `UNPREPARED`, or runs. See the [history](../write-histories.md).
- **Test.** The scenario "150 threads on 50 flags".
