# W3: cells written after `step-clock` expired at once

**Found by** a model that tested real nodes. Rows with a TTL of 600 s, written after `admin step-clock` had returned, expired at once: for 0.66 s
with no fault, for the whole partition if the node was cut off, and later if it crashed.

**Cause.** The node declared the new time settled and confirmed by itself, and answered. The others learned of it with their next ping, or never.

**Fix.** The step is a ballot, with a majority of every range as its quorum. The node asks its peers to ping it, so the ballot takes a few round trips and
not seconds. It answers when every member has stored the new time. If some are silent, it answers 5.5 s after a majority of every range has, when
their confirmation of the old time has run out. "Cluster time is already there" waits for the same, so a repeated command proves as much as the first.
A node without the promises of a quorum changes nothing. A ballot that fails later is reported as one that may still take effect.

Stepping while a range has no majority now needs `--without-majority`: those replicas may be running elsewhere, and only an operator can know.

**Tests.** `ClockStepTest`. `ClusterClockTest.stepReachesMajorityThatWasCutOffAndSurvivesFullStop` required that an isolated node's step succeeds, which is
the bug. It now cuts off another node, with the same assertions.

**Cost.** Writes with a TTL wait for about 0.2 s during a step. One new control message, which older releases ignore.
