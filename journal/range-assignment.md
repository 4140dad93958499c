# Assigning ranges to nodes, and telling drivers

## Problem

Ranges are fixed, so ownership is a table, not a consequence of tokens. The table must be balanced, change little, give each node few
peers, and be expressible as tokens from which stock drivers compute the same replicas.

## Planner

Each node gets a quota, and a receiver takes consecutive ranges until it is full. The plan is stored in the cluster state. Recomputing it at
every step would need no storage, but donors and receivers would pair up differently each time and fragment the runs; that was not built.

| Step | Result |
|---|---|
| Fill vacancies, then transfer directly from surplus to deficit | Minimal with one replica per zone. A property test found a ring with 7 nodes where one got 780 ranges against a quota of 1,170: every range of the donors already had a replica in its zone. |
| Add a relay through a third node | Balanced that ring, but copied 1,560 ranges where the receiver gained 1,170. With 4 zones and 3 replicas, 53 of 61 removals copied over 1.2x the lower bound (worst 1.84x). |
| Tolerate 4.5% from the quota unless each zone has one replica | 15 of 34 such removals over 1.2x (worst 1.82x). With one zone: from 7 of 55 to 0 of 36. Kept. |
| Relay first to receivers outside the tolerance | A longer run of the property test found a node at 369 ranges against 492: each relay gave up after a receiver that needed nothing. The worst removal seen since copied 2.01x (10 nodes, 5 replicas), so the test's guessed bound of 2x became the structural one of 3x. |
| Replace the single relay by a breadth-first search for a path | A third ring, with 5 replicas, had stayed at 787 against 1,024. The search needs no special cases. Kept, with the tolerance. |

### The real minimum

All ratios above are against the nodes' net gains, which the zone rules can put out of reach. The test now computes the true minimum as a
minimum-cost flow: any assignment that obeys the zone rules and leaves each node within 10% of its quota. That minimum is up to 1.58 times
the net gains. Each row adds to the one before, over random changes of rings with 1 to 6 zones and 1 to 5 replicas.

| Step | Changes over 1.2x of the minimum | Worst |
|---|---|---|
| The planner above | 33 of 778 | 1.78x |
| Widen the tolerance while the zones' means allow it, and first pass on ranges that are not yet copied | 2 of 778 | 1.29x |
| Widen it for joins too, and search for the path with the fewest extra copies | 8 of 1,953 | 1.50x |
| Let a path end at any node that stays within its tolerance, not only at one on the other side of its quota | 0 of 1,638 | 1.15x |
| A later seed had 1.203x, so accept 5% in place of 10% more copies for better balance | 0 of 1,953 | 1.17x |

The test's bound was 3x of the net gains. It is now 1.2x of that minimum for the rings that once missed it, and 1.3x for random ones. The flow itself was not made the planner: it has an edge
for each node and replica set, a million at 1,000 nodes, and knows nothing of runs, tokens or peers. A layout without one replica per
zone is now planned two to six times; one search for each range made the slowest plan take 9.8 s on a busy machine. Repeating a
path on the following ranges brought that to 3.1 s, or 1.7 s of CPU, with the same worst ratio. 1,000 nodes in four zones take 1.8 s of CPU.

The remaining excess is the price of few peers. When a node always shares its ranges with the same two others, those two cannot inherit
them, and must take other ranges from third nodes. Three zones with three replicas never pay it.

Wrong guess: giving the remainder of a quota to the nodes that have the most. A replacement then got one range fewer than the node that
it replaced, and a bystander received that range. Remainders now go to nodes that receive ranges anyway.

Wrong guess: at most 60 peers for one node joining 300. It has 80, because exact balance takes one range from each of 40 donors. Joining
one node in each zone leaves 2, since the zones' plans coincide.

## Tokens

A token per replica and range would be 12,288 tokens. One per replica and run is 3 for a new three-node cluster, and then every key has the
same first replica, to which a driver that keeps ring order sends everything. So runs are also cut at 16 fixed points, with a varying order:
48 tokens on 3 nodes, 345 on 300.

Donors give away the start of a run and keep the range at which their token lies, and a token is offset by its node ID so that the newer node
comes first. A driver that reads only the new nodes' tokens therefore still routes exactly, which a test checks against the Java
driver's replication strategy over four successive joins.

## Event loops

Range `r` belongs to loop `r % loopCount`, which is even for one run of ranges. Growth cuts the runs. From 300 to 990 nodes, the busiest of 8 loops kept 6 ranges.
A cluster that grew from three nodes was far worse, and nobody had looked: the founders kept the ranges at the 16 fixed points, which all belong to one loop.

| Option | Result |
|---|---|
| Each node assigns its ranges to loops freely | Not built. A range's records lie in its loop's part of the journal, so it cannot change loops, and donors would still drift. Peers' loops would no longer correspond. |
| Exchange ranges within the plan: first for donors, then among receivers | 3 ranges at 990 nodes, but still 19 for the founders, and five times the runs. |
| Let a range at a fixed point move, and search with one cost for loops, runs and stale tokens | Founders 6. Still 9 when each zone adds one node at a time, since one receiver has no choice. |
| **Also choose the donor among those with a range to spare** | Below |

`scripts/RingGrowth.java` runs the real planner. Each cell has the ranges of the busiest loop of any node: before, now, and the least possible.

| Growth | 8 loops | 16 loops | Runs | Mean peers |
|---|---|---|---|---|
| 300 to 990 by 30 | 6, 3, 2 | 4, 2, 1 | 8,577, 7,842 | 2, 2 |
| 300 to 390 by 3 | 11, 5, 4 | 8, 3, 2 | 3,087, 3,072 | 2, 2 |
| 3 to 300 by doubling | 19, 6, 6 | 17, 4, 3 | 627, 591 | 2, 2 |
| The same in four zones | 20, 8, 6 | 12, 5, 3 | 4,088, 5,437 | 16, 38 |

In one zone the search does not run, and the doubling ends with 14 and 7. A plan is only a table in the cluster state, so every release can carry it out. An uneven ring improves with its next
changes, and no range is copied just for this. Planning 990 nodes takes 0.4 s in place of 0.06.

The cost first covered only multiples of 2 and 3, and made 7 loops worse than before (8 ranges against 6 at 330 nodes). Wrong guess: four misrouted ranges in the token test looked like
a stale token. The Java driver confuses lists of nodes with equal hash codes, and the test's nodes used their IDs as those.

## Two peers or eight

`patches/eight-peers.patch` deals the ranges of every four nodes of a zone as a Latin square. On 12 nodes each then has eight peers; on 300 the balancing of loops raises that to 23.
`scripts/compare-placement` ran both on each of four machines, in alternating order, with all 12 nodes and the generator on 4 cores (`RATE=15000 WARM_UP=110`).

| Measure | Two peers | Eight peers |
|---|---|---|
| Peak, thousand ops/s | 68, 84, 64, 49 | 71, 50, 40, 48 |
| CPU for each operation, µs | 46, 35, 48, 62 | 43, 62, 74, 66 |
| CAS p99 with a node killed, ms | 62, 101, 205, 256 | 221, 152, 162, 236 |
| Rebuild of 235 MB, with the node's start, s | 10, 8, 9, 12 | 8, 9, 10, 13 |
| Chance that a second failure among 300 nodes loses a majority (computed) | 0.7%, for 41 ranges | 2.7%, for 10 |

Two peers stay. The runs are noisy, and one more pair, with a CPU for each node on a busy machine, had the opposite peaks: 170 and 239. Shared cores also hide what eight peers are for, the lower load
on each survivor. But the fleet must carry its peak with a zone down, which puts 1.5x on every node in either placement. And a rebuild is limited by its receiver, so more sources do not shorten
the time in which a second failure is four times as likely to hurt. A run on 12 machines was not made.

## Stalls at the start of the joint phase

A join of 3 nodes to 3 under load had no errors, but the hottest tokens stalled for 300 to 490 ms on a busy machine. A simulation without
faults showed stalls of exactly one timeout. The trace showed `NOT_READY` refusals: a replica votes only once a majority of each shard holds its
restart notice, and the new shard's handshake began with the joint phase. Running it during the copy took p99.9 over 12 seeds from
11-54 ms to 4-9 ms (3.3 ms with no move).
