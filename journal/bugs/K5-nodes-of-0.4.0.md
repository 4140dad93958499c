# K5: defects of release 0.4.0 during and after an upgrade

**Found by** the project's developers (models), by reading. No lost update was ever shown on real nodes.

**Symptom.** (1) A replica of 0.4.0 that the watermark has passed evicts a write that it has accepted, although the write commits above that watermark. Its later votes omit
the write, which can lose an update. (2) A request ID from before the upgrade can have no final status.

**Fix.** (1) A replica of this release that leaves out one of 0.4.0 lowers the watermark below every such write. That protects each range with at most one replica of 0.4.0.

**What remains.** (1) Of two replicas of 0.4.0, one raises the watermark by its own rule and sends it to the other, and their votes alone commit the next write.
The third could prevent that only by withholding its completeness, which stops all eviction while one is down. With three, no code of this release runs. (2) Impossible. Release 0.4.0 deleted outcomes by wrong clocks and recorded no deletion, so the disks are equal whether
such a request ran or not.

**Tests.** (1) `EvictionScenarioTest.watermarkPassesNoWriteThatALaggingReplicaOfRelease04WouldForget`. Expected to fail: `watermarkOfASecondReplicaOfRelease04PassesNoSuchWrite`. It runs current engines, one
with the watermark rule of 0.4.0, and so shows the watermark that makes that release evict, not the lost update. (2) An assertion of
`RequestRetentionTest.idFromBeforeTheUpgradeIsRefusedByItsAge` is expected to fail.

**Cost.** While a replica of 0.4.0 lags, its peers keep such writes and all later ones in memory until a barrier has passed their commit.

**In 0.7.0.** This release [runs beside 0.6.0 only](../feature-level.md), so (1) and its code are gone. For (2), the error is the rule of the ID cutoff. Test: `TransportTest.refusesRelease05WithTheUpgradeStep`.
