# W257: the check for writes ignored other datacenters

- **Found by** a model that tested 0.7.0 against Cassandra 5.0.9.
- **Symptom.** `start` succeeded while the application wrote to a keyspace in another datacenter than that of `--source`. Those writes never arrived.
- **Cause.** The check asked the nodes that had a connection, and the driver connects only to its own datacenter. A live node behind a firewall was left out alike.
- **Fix.** The session connects to every datacenter. A node that still has no connection counts as down only if its gossip heartbeat stands, and otherwise stops `start` and `--check`. The first version also gave the nodes contact points of several datacenters, which their driver refuses.
- **Cost.** Each Rondo node holds a connection to every node of the source. The role in Cassandra needs `SELECT` on `system_views.gossip_info`.
- **Test.** `MigrateIT.sourceSessionReachesEveryDatacenter`. The heartbeat needs Cassandra, so no test of the build covers it.
