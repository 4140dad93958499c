# U17: a restore blocked on a paused node

**Found by.** A tester (a model), on real nodes.

**Symptom.** `admin restore` never returned while it sent a large row to a paused node.

**Cause.** Sockets have no write timeout. Even with small rows, every third request waited 60 s for that node.

**Fix.** A large body is written in slices, each with a timeout, so a slow link still makes progress. A node that has failed is
avoided for twenty times the time that it cost.

**Test.** `AdminClientTest` and `NodeSelectorTest`.

**Cost.** None.
