# What remains for regions and node weights

A cluster has one datacenter. The directory already stores a datacenter for each node, so several need no new format. None of the following is built.

## Regions as datacenters

1. `Founder` and `DirectoryRules.admit` refuse a second name. Allow one for each replica, and make it the failure domain of `ZoneRules` and of the clock's medians.
2. `Replication` and `ClusterView.getReplication` must report and accept a factor of 1 in each. `RingTokens` must give tokens from which drivers compute those replicas in each datacenter.
3. `cluster start --datacenters` refuses several names, `cluster delay --between` does not exist, and the local cluster of `verify` assumes `dc1`.
4. Check against round trips of 300 ms: `RequestWindow`, reads that are delegated beyond the nearest quorum, the connect timeout of 1 s, the gossip timeouts of 200 and 500 ms, the backup's hold of 250 ms, and the slow-network rule of `SheddingPolicy`.
5. Measure CAS, throughput, trades, the drop and the loss of a region at 60, 90 and 150 ms through a stock driver. Add a scenario to `verify`.
6. An existing cluster cannot be renamed.

## Other machines

1. A weight in `NodeDescriptor` and `ZoneRules`.
2. `replace_node` for a live node.
3. A problem in `admin status` when the ranges are too few for the nodes.
