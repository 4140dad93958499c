# X18: a schema fence without its schema stopped all requests

**Found by** a model that tested real nodes. A zone with the metadata majority was killed within 20 ms of an `ALTER TABLE`. Every request on
every table then failed, although each data range had a majority.

**Causes.** Engine frames spread the fence at once, and gossip spread the schema 20 ms later. The survivors enforced a fence whose schema only dead
nodes had. Also, with three nodes in one zone and one in each other, the five metadata replicas had their majority in one zone.

**Fix.** A node holds a frame until it has stored the schema of the frame's fence, which it fetches from the sender. If the sender dies first, the
frame is lost like any other. So a fence is never ahead of its schema, and never has to expire. Older releases pass on fences without having the schema, and
holding their frames could block the metadata read that finds it. Such a fence still applies at once, and is negated when it is passed on.
The planner takes three metadata replicas if only those survive the loss of any zone. An existing ring changes with its next plan.

**Tests.** `TransportTest.frameWaitsForTheSchemaOfItsFenceAndDoesNotRaiseTheFence`, `RingPlannerTest.noZoneHoldsTheMetadataMajority`.

**Cost.** After a change to a table, a connection stalls for one round trip and one sync. Peer message version 6. The bug remains possible until the
rolling upgrade has finished.
