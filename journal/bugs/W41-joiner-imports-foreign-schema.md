# W41: a joiner replaced a cluster's schema with another cluster's

- **Found by** a tester (a model), on real nodes.
- **Symptom.** An empty node with seeds in two clusters was killed while it joined one, and then joined the other. All nodes there adopted the first one's
  schema, and a table's rows vanished.
- **Cause.** The schema and roles are stored before the cluster state. A node without that state kept them, and gossiped them under the next cluster's ID.
- **Fix.** A node that starts without a cluster state durably discards the other registers.
- **Test.** `RegisterTest.joinerDiscardsRegistersOfAnInterruptedJoinToAnotherCluster`.
- **Cost.** None.
