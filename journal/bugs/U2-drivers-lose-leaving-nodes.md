# U2: drivers lost the nodes that were decommissioned during a join

- **Found by** a tester (a model), on real nodes.
- **Symptom.** During a move from three nodes to three new ones, drivers had no host, while the old nodes held every range.
- **Cause.** Drivers get the ring as it will be after a join, in which the leavers have no token. Their removal was announced at once, and the joiners only after a delay.
- **Fix.** A node that serves any range keeps one token with almost no keys. While any node is leaving, no event is delayed.
- **Tests.** `RingTokensTest.leaversStayListedUntilJoinersHaveTheirRanges`, `AnnouncementDelayTest`.
- **Cost.** A node that joins during a decommission gets all of its clients at once.
