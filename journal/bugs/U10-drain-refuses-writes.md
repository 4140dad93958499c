# U10: a draining node refused writes

**Found by** a model that tested real nodes. A decommissioned node answered its remaining clients with `Overloaded` (`clock_unconfirmed`).

**Cause.** A removed node stopped its pings, so its cluster time was confirmed for only 5 s more.

**Fix.** It pings the metadata replicas until it exits.

**Test.** `RingChangeTest.departedNodeKeepsItsTimeConfirmedWhileItDrainsItsClients`. **Cost.** None.
