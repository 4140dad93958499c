# U8: a node on a slow link refused every write with a TTL

**Found by** a model that tested real nodes, with a node that joined over a round trip of 260 ms.

**Cause.** A settled time passes only over round trips of up to 250 ms, so that the errors of a chain of nodes stay small.

**Fix.** A slow exchange with a settled node still bounds how far this node is behind. It delays each write with a TTL by that bound, so the TTL starts no earlier than
the write arrived. Its time stays unsettled, so no error passes on. Raising the limit would have shortened TTLs by half of the round trip.

**Still open.** A ballot needs fast round trips too. If every machine has rebooted and no node reaches a majority of every range within 250 ms, writes with a TTL are refused until
`admin step-clock --without-majority`.

**Later.** The limit became 320 ms, for [regions](../regions.md).

**Tried and undone.** Counting slow answers in a ballot let such a cluster start TTLs. But once a node joined a healthy cluster over a slow link, nodes
refused TTLs: all three cases of the first test below failed.

**Tests.** `TtlStartTest.nodeOnASlowLinkStartsATtlOnceItsTimeHasPassedTheArrival`, `TtlDelayScenarioTest`. Expected to fail: `TtlStartTest.rebootedClusterSettlesOverSlowLinks`.

**Cost.** One more round trip of latency for such a write on such a node.
