# U60: inserts with `now()` starved

- **Found by** a tester (a model), on release 0.6.0.
- **Symptom.** Eight threads on one partition reached a fifth of their rate or less, with errors.
- **Cause.** Each insert checked the response to the last equal one, which had changed again by its next round.
- **Fix.** Writes that the application sends concurrently ask no witness. See the [history](../write-histories.md).
- **Test.** The scenario "8 threads insert with now()".
