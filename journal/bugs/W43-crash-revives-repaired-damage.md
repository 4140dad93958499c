# W43: a crash undid a finished repair of damaged rows

**Found by** a tester (a model), on real nodes. A damaged block was repaired, its rows were written again, and the node was killed. The keys were damaged again. With three replicas that had
each been repaired in turn, the partition was unreadable. On an only replica, a second `recover-range` deleted up to 250 of 300 acknowledged rows.

**Cause.** A repair became durable only with the next flush. The replay ignored it, in case files that were ingested after its deletion had been lost.

**Fix.** Such a loss always starts a new generation of the store, so a replayed deletion repairs if it was journaled in the current one. A store that has ever lost all rows journals its
generation before each write while it has damage, as an `INGESTION` record. An immediate flush would only have shortened the window.

**Tests.** `RowDamageTest.replayRestoresARepairAndLaterWrites` and `DamagedRowsIT.repairOfALostRowStoreSurvivesACrash`. `RowImportTest.replayedErasureDoesNotHideALostIngestion` guards the old rule's purpose.

**Cost.** Those records, of 9 bytes. No format changed.
