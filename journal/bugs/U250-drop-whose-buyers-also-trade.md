# U250: a drop fails if its buyers also play or trade

- **Found by** a tester (a model), on release 0.7.0.
- **Symptom.** On 36 machines without a fault, 77% of the purchases failed, and the rate fell from 13,100 to 1,070 a second.
- **Cause.** A request that waits behind a slow batch on a buyer's token may recover that batch from its live coordinator, which invalidates all of its commands. With separate players, 1% of the batches were invalidated, and with shared ones 43%. With that recovery switched off, local nodes had no error, but a slow coordinator would then block its tokens.
- **Fix:** none yet.
- **Test.** `SharedBuyerScenarioTest.writeOfABuyerDoesNotInvalidateTheBatchOfALiveCoordinator` expects that invalidation. Only a script on real nodes shows the failed purchases.
