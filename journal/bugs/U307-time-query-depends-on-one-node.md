# U307: Java's time query depended on one node

- **Found by** a tester (a model), by reading release 0.7.0.
- **Symptom.** In a cluster with one zone, the request IDs of the Java plug-in and `rondo-client` took their time from one node, always the same. By reading, no first write could start while that node was paused.
- **Cause.** `ClusterClock` asked the first connected node of each zone.
- **Fix.** It asks a random node of each zone, and at least three nodes.
- **Cost.** Up to two more queries every 30 s.
- **Test.** `RondoClientTest.dependsOnNoSingleNodeForTheTimeOfAClusterWithOneZone`.
