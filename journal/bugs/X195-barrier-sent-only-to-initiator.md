# X195: a lost barrier delayed the feed by over 2 s

- **Symptom.** The feed's delay had spikes from 3.7 to 5.9 s. The segments showed intervals of twice the usual length, for the ranges of one maintenance tick.
- **Cause.** A barrier went only to unsuspected voters, and is not retransmitted. After a stall of milliseconds, a node suspected both peers, and sent it only to itself.
- **Fix.** With an archive, it goes to all voters if the unsuspected ones are no majority. Doing so without an archive too failed `OverloadScenarioTest.largeBacklogDrainsInFewRoundTripsOfSlowPeers`, which was not examined.
- **Test.** `ArchiveScenarioTest.barrierGoesToSuspectedVotersIfTheOthersAreNoMajority`, which fails without it.
