# U7: a decommission after recover-range left one replica

**Found by.** A tester (a model), on real nodes.

**Symptom.** Two of four nodes were lost during the decommission of a third. It finished after the recovery.

**Cause.** The node count was checked only when the decommission started. That check also used the current replica count, which is
1 after a recovery.

**Fix.** The recovery cancels departures that would leave fewer nodes than the replication factor. The decommission of an active
node is checked against the replication factor itself.

**Test.** `RangeRecoveryTest.noDecommissionLeavesFewerNodesThanTheReplicationFactor` and
`decommissionIsRefusedWhileTheRangesRegrow`.

**Cost.** None.
