# U63: a repeated lock took four round trips

- **Found by** a tester (a model), on release 0.6.0.
- **Symptom.** A CAS took 137 ms with 30 ms between zones.
- **Cause.** Each repeat checked the earlier response, and was then challenged.
- **Fix.** A conditional write runs at once if only its client has changed the row since the equal one. See the [history](../write-histories.md).
- **Test.** `repeatedLockTakesOneTransaction`.
