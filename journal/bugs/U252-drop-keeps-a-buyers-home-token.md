# U252: a drop stays slow after its buyers have stopped trading

- **Found by** a tester (a model), on release 0.7.0.
- **Symptom.** In two of three runs, a drop had not regained its rate 10 s after the last trade. It stayed at 3,072 purchases a second, and reached 5,150 with the cause switched off.
- **Cause.** The trades merge the drop's token into a group whose home token is a buyer's. Forwarded purchases and their results carry that home token, so senders and coordinator keep renewing the link in each other's `ContendedTokens`.
- **Fix:** none yet.
- **Test.** `SharedBuyerScenarioTest.dropReturnsToItsOwnHomeTokenAfterTheTrades` expects the stale home token. Only a script on real nodes shows the lower rate.
