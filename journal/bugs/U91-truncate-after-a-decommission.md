# U91: a `TRUNCATE` timed out just after a decommission

**Found by** `ArchiveIT.directoryArchiveOutlastsKillAndDecommission`, twice, while other integration tests loaded the machine.

**Symptom.** The `TRUNCATE` that follows `admin decommission --wait` got `WriteTimeout`, with three nodes up.

**Cause.** A node that has left coordinates the requests of its remaining clients, but it dropped all gossip. So it never saw that the members had the new schema version, and gave up after 8 s.
The logs of the failed runs were not kept, so this is inferred from the code and shown by the test below.

**Fix.** While it drains, the node pings a random live member four times a second, and accepts the statuses in the answer.

**Test.** `GossipTest.drainingNodeLearnsTheSchemaVersionsOfMembers` fails without the fix.
