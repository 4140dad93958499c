# U253: a slow drop gets no anchor

- **Found by** a tester (a model), on release 0.7.0.
- **Symptom.** After 30 purchases through one coordinator, that node and a second replica of the next buyer were killed. The drop's row was blocked, although its own replicas were up. The manual of 0.7.0 exempted that row from the eighth purchase on.
- **Cause.** `AnchorSelector` counts only the commands of the last two intervals, each half a request timeout long, so a slow drop never reaches eight. It also requires the token in more than one of 16 commands, which other trades on that coordinator prevent.
- **Fix:** none yet.
- **Test.** `AnchorScenarioTest.dropOutlivesAnOutageAfterItsEighthPurchase` expects the failure in both cases.
