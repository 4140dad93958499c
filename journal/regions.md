# Regions as datacenters, and node weights

## Problem

Zones as regions already gave a CAS in one round trip to the nearest quorum. But every node reported `dc1`, so stock drivers sent two thirds of their requests to another region. All nodes also got equal shares, whatever their size.

## Datacenters

| Option | Result |
|---|---|
| Require that each datacenter is one zone | Not built. Operators of Cassandra use the same rack names in every datacenter. |
| Rules with two levels, for any replica count in each datacenter | Not built. Three replicas leave one for each region, and five in 2+2+1 lose the fast path with a large region. |
| **The failure domain is the datacenter if there are several, and otherwise the zone** | `FailureDomains` serves the planner, the tokens, gossip and the clocks. The tokens needed no other change, because independent zones already were independent rings. |

A join with a new name is refused while the cluster has its full number. Otherwise one misspelled name would make one node a failure domain with a copy of all data. So a cluster cannot grow from one datacenter to three online; that
would need pending nodes that wait until all new datacenters have registered, and a schema event for the changed replication options.

### Measured

`scripts/measure-regions` with the Java driver: six nodes and the generator on three shared CPUs, which limit the rates. Round trips are 60 ms (A–B), 90 ms (A–C) and 150 ms (B–C). One run each, with no error or wrong answer.

| Load | Clients in | ops/s | Write p50 / p99 (ms) |
|---|---|---|---|
| Uniform CAS | A; B; C | 100 | 65 / 83; 65 / 81; 94 / 106 |
| Main job, 1,500 in flight | A; all | 21,200; 12,400 | 68 / 118; 116 / 303 |
| Trades | A; all | 200 | 91 / 129; 95 / 170 |
| 5,000 clients on one row | A; all | 27,600; 24,900 | 181 / 214; 196 / 315 |
| Main job while A is killed | B | 500 | 153 / 163; no request took over 0.8 s |

With one node in each region, trades from A took 63 ms at the median. With two they take 91 ms, because half of them cross replica sets, and a coordinator that is no replica needs all three votes.

A later run with one node in each region, on three shared CPUs, had no error: a CAS took 63, 62 and 95 ms at the median from A, B and C. The main job reached 21,600 ops/s, trades took 64 ms, and the drop sold 27,100 a second. While A was
killed, no request from B took over 0.5 s.

### Round trips of 300 ms

With 300 ms on all links and six nodes, before the credits of flow control: CAS p50 303 ms at 4,900 ops/s, trades 303 ms, a drop of 6,500 to 8,600 a second, and no error, also while a region was killed. A join, a restart and the archive worked.

| Part | Finding | Change |
|---|---|---|
| The backup's hold of 250 ms | By the code, it expired before the nearest region answered. Injected delays spare the HTTP port, so only `PointRoundTest` shows it. | The command measures its round trip to the quorum, and the hold is longer by that, up to 1 s in all. |
| Cluster time | After a reboot of all machines no ballot succeeded above 250 ms, and TTLs were refused (U8). | The limit is 320 ms. A step's worst error rises from 125 to 160 ms, so three stay below the checker's 0.5 s. Slower links still fail. |
| Shedding | By the code, a region whose links became slow refused its clients, and so did a region's only node. Their drivers have no other node. | `ClientAlternatives` |
| Delegated reads | A home replica at up to twice the nearest round trip counted as prompt: 90 ms in place of 60. | The home must be within `min_retry_ms` of the nearest majority. Each region then caches more rows itself. |
| Gossip's 200 and 500 ms, the move driver's 500 ms, the connect timeout of 1 s | By the code, they cause a repeated fetch or a suspicion that is refuted. `DatacenterTest` changes a ring over such links. | None |
| Schema changes | `CREATE` took 1.25 s, `ALTER` and `TRUNCATE` 1.87 s, against the Java driver's 2 s. | None |

In `verify --scenario regions`, on three CPUs of a busy machine, 21 to 144 of about 15,000 requests with a majority failed in each of six runs. In the two that were examined, most were contended transactions over several partitions, in the first seconds
after a region was cut off or had returned (K9).

## Weights

`ZoneQuota` divides a zone's replicas by weight. A node holds each range at most once, so the rest of its share goes to the others. A weight is part of the node's descriptor, and a changed one replans the ring.
`replace_node` on a live node makes it `LEAVING` in the epoch that adds its successor, so one plan moves each range once.

Sweeps over random rings found two faults. The exchange of ranges between event loops took a node with more ranges for one with a spare range, which left a node 30% above its share. And the tolerance of a node with every range
pushed a small node of its zone 33% above its own.

The warning for too few ranges appears where they hurt: a node has none, or has fewer than ten while another of its zone has 25% more for its weight. A fixed minimum would have flagged every even test cluster.
