# K11: a stuck transaction blocks tokens of healthy ranges

**Found by** the developers (models), and shown on real nodes by a model that tested them. **Partly fixed.** There are three cases:

| Blocked tokens | State |
|---|---|
| Those of the stuck request | Inherent. An unreachable node may have executed and acknowledged it, so neither an abort nor a read of the old rows is safe. The tester's script reads only such tokens, so it was not rerun. |
| Those of other requests in its batch | Fixed with [K4](K4-recover-range-limits.md), except for a backlog of 50 ms whose requests shared tokens connect. Those share a batch, because a transaction for each replica set, each waiting for the last, refuses a drop. |
| Those of a transaction that has committed behind it | Open. |

**Cause of the last.** `VoteDeferral` lets a batch pass until the token is late, defers on at most 16 tokens, and never defers an `Accept`.
Deferring the votes on batches and behind chains too makes the test below pass, but was not kept: on simulated slow links and with no fault, 58 and 61 of the 400 trades of
`tradesWithinNewGroupsOfTokensAllSucceed` then fail instead of none. [Earlier runs](../admission.md#blocked-tokens) show that deferring every vote still leaves blocked tokens, and that unlimited deferral keeps a burst from draining.

**Test.** `BatchQueueScenarioTest.stuckBatchBlocksOnlyTokensOfCommandsThatNeedTheLostRange`, which is expected to fail.

**In 0.7.0** the row of a running drop is safe from all three, because it is the [anchor](../anchors.md) of its purchases. Other tokens are as before.

**In 0.8.0** a contended batch whose commands share a token has that token as its anchor, and [omits](../batch-omission.md) the commands of a range without a majority. It blocks no token while the anchor has one
(`batchWithACommonTokenBlocksNoTokenOfALiveRange`, `OmissionScenarioTest`). The expected failure now uses a batch of trades without a common token, which still blocks all of its tokens.
