# U90: the archive has a gap after a range moves with a stuck token

**Found by** `simulate --archive --ring-changes --seed 53`, at a replication factor of 1.

**Cause.** A transaction was stuck, so its token was an exception of the range's completeness. The only replica then gave the range up, and closed its unsealed interval at the lowest completeness.
The new replica claims only what follows the highest bound of its copy. Nobody sealed the 9 s in between. With three replicas, those that keep the range seal that interval, unless all move.

**Effect.** Those times cannot be restored. No row of the cluster is lost.

**Open.** The old replica has the interval without the excepted tokens, and the new one has exactly those. Either an interval must carry exceptions, or a move must wait until its source has sealed up to the copy.

**Test.** `CampaignTest.archiveHoldsTheSerialOrder` expects that seed to fail, and all others to pass.
