# U9: a member without its identity file exited as removed

**Found by** a model that tested real nodes. Without `membership/identity`, a member exited with 0 at every start, and stayed in the ring as down.

**Cause.** The node created a new host ID, did not find it in its cached cluster state, and took that for its removal.

**Fix.** A new identity beside a cached state is damage, so the node quarantines its files and rejoins. So is a host ID that differs from the one in the
data directory's own `identity` file, which covers a directory that an older release has already treated this way.

**Test.** `RingChangeTest.memberWithoutItsIdentityFileReportsDamage`. **Cost.** None.
