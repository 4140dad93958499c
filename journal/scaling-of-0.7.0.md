# Adding machines to 0.7.0

## Question

Do the throughput of each core and the CAS p99 at the target's 4,200 operations a second for each core hold when three machines become twelve or more, with
trades in the mix? And what happens to the p99 in a drop, a power loss, a pause, the loss of a zone, a fast clock and a join?

One machine cannot answer that. It fits three nodes of 4 cores with their generator, and they share a clock, a disk and a page cache. Credits,
preferred coordinators and shared connections are new, and only matter when most nodes are not replicas of a request.

The smallest clusters that answer it have 3 nodes of 4 cores as the baseline, and 12, in which a node holds a quarter of the ranges. A larger one follows only if
those two leave the trend open. [`machine-role`](scripts/machine-role) runs each machine's part.

## First run

The package of `626d97e3`, on virtual machines of 4 cores with one generator of 8 cores for every three nodes. Each generator has 300,000 players, a tenth of them online, and sends to all nodes, with
an ID on every write. The rows fit the memory. Each figure is one run.

The machines set a floor above the target. Packets pass through a tunnel that takes half a core of each node, and the median round trip of a busy connection was 4 to 9 ms in the larger
cluster. Five of its twelve nodes had 23 to 52% of steal time in a sample, and syncs of 2 to 6 ms. The three nodes of the baseline had under 5%, and syncs of 0.7 ms.

| | 3 nodes | 12 nodes |
|---|---|---|
| Peak, ops/s for each core | 11,300 | 7,600 |
| CPU time of the nodes for an operation at the peak (µs) | 44 | 55 |
| The same at 4,200 ops/s for each core | 87 | 81 |
| CAS p50 / p99 there (ms), for each generator | 12 / 33 | 27 to 29 / 147 to 150; 191 / 1,914 at one generator that could not send in time |

So the CPU time holds. The throughput and the p99 did not, and this run cannot tell how much of that the slow hosts explain: with twelve nodes, most requests touch one of them.

The events ran at 2,500 ops/s for each core, 2% of it trades. Two generators had the stock driver, and two `rondo-client`. The figures are the CAS p99 of all ranges in ms, as the median second of the worst five.

| Event | Stock driver | Its errors | `rondo-client` |
|---|---|---|---|
| None | 37 to 119 | 0 | 50 to 123 |
| A drop beside the main job | 289 | 13 | 774 |
| A node loses power | 893 | 3,034 in 15 s | 1,761 |
| It returns | 578 | 857 | 403 |
| A node is paused | 725 | 3,773, at the onset | 132 |
| A zone is cut off | 463 | 669 at the onset, 967 later | 291 |
| It returns | 428 | 447 | 401 |
| A clock is 300 ms fast | 142 | 2 | 103 |
| Three nodes join | 344 | 0 | 225 |

`rondo-client` had no error in 31 million requests, and its slowest CAS took 2.4 s. No generator saw a wrong answer, and all final checks were complete.

**The drop failed.** Its 5,000 buyers made 3,100 purchases a second, and got 36,069 refusals and 12,683 timeouts in 20 s. With three nodes, a batch of purchases has one replica set. With twelve it has all of them, and waits for the slowest.

## Second run

Two questions are left. Does the drop succeed now that its coordinator stays on the row and its batches overlap? And how much of the loss at twelve nodes is the hosts'?
For the second, the same twelve machines first form four clusters of three, and then one of twelve.

The package of `cf63c5c5`, with 150,000 players for each generator. Steal time was 1 to 11%, and once 30%. Each figure is one run.

| | Four clusters of 3 | One of 12 |
|---|---|---|
| Peak of all twelve machines, ops/s | 387,000 | 303,000 |
| CPU time for an operation at the peak (µs) | 58 | 66 |
| The same at 4,200 ops/s for each core | 91 | 89 |
| CAS p99 there, median second of the last 20 (ms) | 32 to 52 | 66 to 71 |
| Trades' p99 there, whole run (ms) | 40 to 102 | 84 to 90 |

Four times the nodes keep 78% of the throughput of a core, and the p99 rises by half. The warm-up of 12 s was too short: six of the eight generators began with a backlog of their own,
which gave their whole runs a p99 of 0.3 to 2 s. No request of these runs failed.

| Drop of 5,000 buyers on 12 nodes | Purchases a second | Errors |
|---|---|---|
| Alone | 14,800 | 1.3% |
| Beside the main job at 40% of its peak | 4,700, rising from 800 to 9,600 | 35% |

Three nodes now coordinate it, where five did. It still fails ([U240](bugs/U240-drop-on-a-busy-cluster.md)).

## Third run

The second run's drop had a defect that local nodes then showed too: [slow batches refused each other](hot-rows.md). Does the drop succeed without it? And does the later start of
immediate refusals remove the errors after a power loss? The same twelve nodes, and only those two events.

The package of `6847471f`. Steal time was 3 to 24%. The peak was 408,000 ops/s, on faster machines than the second run's. Each figure is one run.

| Drop of 5,000 buyers on 12 nodes | Purchases a second | Errors | p99 (ms) |
|---|---|---|---|
| Alone | 21,600 | none | 342 |
| Beside the main job at 2,500 ops/s for each core | 10,000 | 0.5%, all `Overloaded` | 1,099 |

The main job had no error beside it. Its CAS p99 was 98 to 158 ms, and 1,025 at the generator that also ran the drop and fell behind.

| Power loss at 2,500 ops/s for each core | Stock driver: CAS p99 of a second (ms) | Its errors |
|---|---|---|
| Before | 26 to 62 | 0 |
| While the node is down | 34 to 96 | 157 at the onset, on its connections |
| From 6 to 15 s after its restart | 45 to 565 | 217 timeouts |

No request got `Overloaded`. `rondo-client` had no error, and its slowest CAS took 819 ms. The return of a node is now the worse event.

## What follows for the target

No larger cluster ran. Twelve nodes miss the p99 on these machines, three do too, and the drop still has errors, so the target's 75 would miss it as well. The three runs took 47 core-hours.

Computed: 4,200 ops/s for each core leave 238 µs for an operation, and the nodes used 81 to 91 with rows in memory. So 75 nodes of 16 cores have the CPU time for 5 million operations a second.
At 66 µs they would peak at 18 million. Nothing here shows a p99 of 10 ms, or either figure with 2 TB on a node.
