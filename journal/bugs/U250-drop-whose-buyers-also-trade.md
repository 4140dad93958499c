# U250: a drop fails if its buyers also play or trade

- **Found by** a tester (a model), on release 0.7.0.
- **Symptom.** On 36 machines without a fault, 77% of the purchases failed, and the rate fell from 13,100 to 1,070 a second.
- **Cause.** A request that waits behind a slow batch on a buyer's token may recover that batch from its live coordinator, which invalidates all of its commands. With separate players, 1% of the batches were invalidated, and with shared ones 43%. With that recovery switched off, local nodes had no error, but a slow coordinator would then block its tokens. One blocked or late buyer also held up its whole batch.
- **Fix.** A replica asks the coordinator before it takes over, a drop keeps its home, and a batch sends [slices](../slices.md) and [omits](../batch-omission.md) the commands whose buyers are late.
- **Cost.** A purchase is answered one round trip later, once its buyer's replicas have stored it. A drop has no anchor until the feature level is 0.8.0.
- **Test.** `OmissionScenarioTest`, `SharedBuyersLoadTest` and `SharedBuyerScenarioTest.writeOfABuyerDoesNotInvalidateTheBatchOfALiveCoordinator`. The tester's script now shows 0.0% failed purchases, beside trades and beside single rows.
