# U253: a slow drop gets no anchor

- **Found by** a tester (a model), on release 0.7.0.
- **Symptom.** After 30 purchases through one coordinator, that node and a second replica of the next buyer were killed. The drop's row was blocked, although its own replicas were up. The manual of 0.7.0 exempted that row from the eighth purchase on.
- **Cause.** `AnchorSelector` counted only the commands of the last two intervals, each half a request timeout long, so a slow drop never reached eight. It also required the token in more than one of 16 commands, which other trades on that coordinator prevented.
- **Fix.** Time no longer ages the counts, and a token is compared with the average token, not with all commands.
- **Cost.** A row keeps its anchor, and so its second round trip, until up to 4,096 other transactions have passed through that event loop. More of the busiest players of a skewed market get one too.
- **What remains.** A sale with fewer than eight purchases among a loop's last 2,048 transactions may have no anchor. Nor has one that is not eight times as busy as the average player.
- **Test.** `AnchorScenarioTest.dropOutlivesAnOutageAfterItsEighthPurchase`.
- **Rerun.** The script on six real nodes passed, with the slow sale and with the trades.
