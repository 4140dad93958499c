# U206: an anchored transaction with a future timestamp blocked its tokens

- **Found by** `simulate`, seeds 10168, 30566 and 80393 at `9fa440ff`.
- **Symptom.** A coordinator that holds none of the ranges ordered an anchored transaction and restarted. The tokens then refused every request.
- **Cause.** Replicas leave an ordered transaction to its coordinator until their clocks have passed its timestamp by 12 s. The timestamp was months ahead, and such a coordinator sends them no restart notice.
- **Fix.** A replica also recovers the transaction once it has waited that long itself.
- **Test.** `AnchorScenarioTest.dropOutlivesTheRestartOfACoordinatorWithAFastClock`.
- **Since 0.8.0**, a replica that waits asks the coordinator, whose new incarnation reports that the proposal has ended. The test no longer allows the 12 s.
