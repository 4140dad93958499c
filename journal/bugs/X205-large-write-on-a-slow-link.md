# X205: large writes on slow links start a storm of recoveries

- **Found by** a tester (a model), on release 0.7.0.
- **Symptom.** On links of 100 Mbit/s, a client wrote a row of 15.7 MB a few times. The traffic had not ended 65 s later. That row was unreadable, and a quarter of the other writes failed.
- **Cause.** `TransferThrottle` delays ballots only for transactions on several tokens, and the timeouts of `Recovery` and `Recoverer` ignore the size of the definition. Each ballot sends the definition again, which makes the next one late too.
- **Fix:** none yet.
- **Test.** `LargeRecoveryScenarioTest.largeDefinitionOfOneTokenIsRecoveredOnlyAfterItsTransferTime` expects the premature ballot. Only a script on real nodes shows the lasting storm.
