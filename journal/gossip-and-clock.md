# Gossip, registers and the cluster clock

## Problem

Every node needs the topology, the schema, every node's liveness and schema version, and cluster time. Idle cost must not grow with the
cluster, and a ring change publishes about 150 epochs (148 for a join of 3 nodes to 3).

## Choices

The alternatives here were rejected by reasoning, not measured.

| Choice | Instead of | Why |
|---|---|---|
| A fixed overlay of about nine neighbours | a random peer per round | Random peers end with a connection to every node. Fixed ones also give the clock steady samples from each zone. |
| Flooding changes, with a digest for repair | heartbeat counters for all nodes | Counters make each idle message grow with the cluster. Measured: 17.9 messages and 945 bytes per node and second at 100 nodes, 18.0 and 985 at 1,000. |
| Gossiping suspicion, and deciding "down" locally after 1.5 s | gossiping "down" | A node that was cut off would report everyone as down when it returns. A suspicion is refuted before it counts. |
| Byte patches for every register | typed topology deltas | One mechanism also serves the schema. A one-byte change to a 50 KB value journals at most 64 bytes. |
| The lowest listed host founds the cluster | leases on every host | Concurrent requests meet at one node, and its first durable write is the commit point. |
| With two clocks that disagree at a cold start, the earlier one | the larger zone | A timestamp in the future stays on its rows. The saved time rules out a clock that is far in the past. |

## Bugs that tests found

- The founder crashed and was wiped after only a node that was no seed had received the first state. The others never asked that node.
  An empty node now answers a ping with its host ID, and gets the state if it is listed.
- The replication-factor check counted established nodes. After a decommission that relied on a joiner, that joiner could be cancelled, and
  ranges shrank to two replicas. It now uses the size of the replica sets.
- A delayed join request registered a host that had already left. The state now remembers the last 64 departed hosts. That fix made 7 of
  5,000 simulator seeds hang: a node that was removed before it heard of its admission asked forever. The refusal now tells it to stop.

## Steps of cluster time

This section and the next describe the clock up to release 0.4.0. [Its replacement](cluster-time.md) takes no vote.

The first estimator jumped to whatever two zones confirmed. `verify --scenario skew --seed 1` set one zone a year ahead,
corrected it, and then set another a year ahead. A sample of the first zone was still valid, the two "agreed", and cluster
time moved a year. Every token written in those seconds then refused request IDs as expired, for good. Steps of a few seconds
did harm too: nodes noticed them at different times, and a coordinator that was behind proposed below the watermark.

Corrections up to a minute are now slewed at 10%. A larger one must hold for 30 s, six sample lifetimes, unless it goes
back and every zone agrees.

## A median that no zone confirms

While the clocks of all three zones jumped, each node followed the median of its own samples at 10%. Those differ in age, so in `verify --scenario ring --seed 110` the nodes' cluster
times moved 350 ms apart. Transactions of the nodes that were behind took the slow path, and then waited for younger ones. Such a median is now followed at 0.5%, and the same
seed stayed within 50 ms. Ignoring it would let the monotonic clocks drift apart for as long as the zones disagree.
