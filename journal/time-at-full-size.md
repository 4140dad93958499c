# Where the time goes at full size

## Question

Where does the time of a CAS go on 300 nodes at 2 million operations a second, and how far is it from the floor on the same machines? What happens to it
in a drop and a crowded market among the main job's own players, when a node is lost, and when 30 join? At what load does it break?

One machine fits three nodes at that rate, so only separate machines can answer. The size is the brief's. A rehearsal with six nodes comes first, to test the scripts.

## Method

The package of `c504167b` (0.7.0) with default settings. **One run**, by [`run-machine`](scripts/full-size/run-machine); [the summary](scripts/full-size/summary-0.7.0.txt) has all figures and the timeline.
It took 441 virtual machines for 20 minutes: 562 core-hours, and 17 for the rehearsal.

- 300 nodes and 30 joiners, with 4 cores, 16 GB and a data disk of 8 GiB, in three zones. The hosts are shared and uneven. Packets pass through a tunnel that uses the machines' cores.
- 40 million players, 1.9 GB on each node. That is about what fits: nodes reported disk pressure from 2 GB on. So **all rows are in memory**, and the user's 200 GB a node is not shown.
- 100 generators send 19,800 operations a second each, open loop, over 4 million online players. Each has the tokens of about one replica set, and half of them attach request IDs. They use the
  Java driver with `ReplicaFirstPolicy`. Another sends 20,000 to 100 hot rows, and 1,000 with the default policy to all nodes.
- From the second phase on, eight generators add 20,000 trades a second among 200,000 of the online players. The drop's 100,000 buyers and the market's 3,000 players are among those.

A triple is the median machine, the 90th percentile and the last one. **No answer was wrong** in the 757 million of the reports before the overload, and all their final checks were complete.

## The table

| Phase | CAS p50 / p99, all (ms) | CAS p99 of a generator (ms) | Mean write inside a node (ms) | Errors of the main job |
|---|---|---|---|---|
| **The floor**, on the same machines | 7.1 at the median set | 28 / 70 / 157 | | |
| The main job, 30 s | 7.4 / 39 | 24 / 54 / 174 | 4.7 / 7.5 / 16 | 46 of 59 million |
| With trades, 18 s | 9.3 / 47 | 27 / 58 / 215 | 6.4 / 11 / 22 | 111 |
| **And a drop of 5,000 buyers**, 20 s | 24 / **3,441** | 868 / 2,359 / 5,341 | 33 / 64 / 929 | **34,609**, at every generator |
| And a market of 3,000 clients, 20 s | 12 / 63 | 38 / 75 / 197 | 11 / 18 / 60 | 628 |
| A node has lost power, 25 s | 9.7 / 51 | 30 / 70 / 524; its own 131 | 6.6 / 11 / 30 | 868; 487 at its generator |
| It returns, 25 s | 9.4 / 54 | 29 / 74 / 412, which is its own | 6.3 / 11 / 51 | 79; 50 at its generator |
| 30 nodes join, 140 s | 9.9 / 62 | 53 / 80 / 553 | 6.6 / 10 / 17 | 1,251, at 51 generators |
| 12 million ops/s offered to 330 nodes, 30 s | 33 / 8,061 | 283 / 1,540 / 14,942 | 14 / 22 / 111 | 0.6%; 11.85 million served |

| Other load | Served | Failed | CAS p50 / p99 (ms) |
|---|---|---|---|
| **The drop** | **54 a second** | **98.6%**, four fifths of them `Overloaded` | 1,180 / 2,007 |
| The market | 14,000 a second | 0.6% | 157 / 1,020 |
| Trades, before the drop | 20,000 a second | 8 in 18 s | 15 / 72 |
| The hot rows; the default policy (first phase) | 20,000; 1,000 | 4; 0 | 14 / 62; 14 / 53 |

| Step | Seconds until half, 90% and all machines had finished | Limit |
|---|---|---|
| Serving after `admin init` | 0.6 / 0.9 / 2.8 | |
| Loading 1.9 GB into a replica set | 46 / 55 / 66 | Not measured. One generator lost a connection and exited; only its online players were loaded again. |
| A join of 1.7 GB under load | 56 / 92 / 156 | 7 s at the default rate of 256 MiB/s, and 26 s at the quarter of it that applies while clients wait for the processor |

## The limit

[The floor program](roofline.md#the-floor) sends the same messages and makes the same syncs, and nothing else. It ran at 20,000 ops/s on each of the 100 replica sets at once, from its generator, before the nodes started.
**Rondo's CAS is as fast as that**: the median set has 7.1 / 24 ms against 7.1 / 28. The floor has one thread and one path to each peer, so it is no strict bound here.

Counted from parts, a CAS needs a round trip to the node (2.0 ms, by ICMP under load), one to a peer (2.2) and a sync (0.6): 4.8 ms, against the median of 7.1. The same sum of the p99s is 18 ms, against 24.
So without contention the main job is within 1.5 times the limit of these machines, and **they cannot show the target of 10 ms**. In a closed loop the floor served 320,000 ops/s on a replica set with one thread a node, and Rondo was offered 108,000.

## What the machines did

Cores of 4, on the median node:

| | Main job | With trades | Drop | Market | Overload | Slowest tenth, main job |
|---|---|---|---|---|---|---|
| Event loops, with their system calls | 0.88 | 0.87 | 0.90 | 0.90 | 1.37 | 0.71 |
| Other Java threads | 0.17 | 0.37 | 0.43 | 0.40 | 0.45 | 0.18 |
| Sending: the tunnel and the rest of the kernel | 1.09 | 1.24 | 1.43 | 1.32 | 0.93 | 0.78 |
| Idle with disk I/O pending | 0.14 | 0.09 | 0.05 | 0.07 | 0.07 | 0.11 |
| Idle | 1.32 | 1.14 | 0.90 | 1.04 | 0.80 | 0.85 |
| Withheld by the host | 0.23 | 0.25 | 0.23 | 0.20 | 0.21 | **1.29** |
| Event loops that wait for a core | 1.16 | 1.57 | 1.90 | 1.88 | 1.77 | 1.18 |
| ICMP round trip, p50 / p99 (ms) | 2.2 / 9 | 2.6 / 10 | 5.8 / **460** | 3.1 / 13 | 2.8 / 14 | 5.3 / 34 |

A compaction began with the trades, and explains their share of the other threads. In the main job a node sends 47,000 TCP segments and makes 1,450 syncs a second, for 6,800 requests. That is 155 µs of Java CPU time for an operation,
and about 50 µs at six times the load. So the cost is that of iterations and packets, not of operations. The loops wait for a core longer than they run, although a third of the machine is idle: they wake together with the tunnel.

## Why the last ones were last

- **Without a fault: slower machines.** A node's write latency follows its withheld time (correlation 0.76), its round trip (0.67) and its sync time (0.57), and not its number of requests (-0.38). The slowest tenth still coordinates four fifths of its share.
  Nodes began to shed their clients about 15 times in 30 s throughout the run, which can close connections ([U320](bugs/U320-errors-at-full-size.md)).
- **In the drop: waiting for others.** No node was short of cores. Its segments rose to 121,000 a second, and the round trip of the median node rose fortyfold at the p99, so the drop filled the network for everyone.
  Each second, 6,200 commands were batched, 4,200 retried and 54 sold, with 1,400 recoveries, 144,000 deferred retransmissions, 14,000 fetches and 12,000 relayed decisions. The rehearsal's six nodes sold 14,000 a second without an error.
  A batch of 1,024 buyers has all 100 replica sets, so it probably waits for the slowest of 300 machines and is then recovered by all of them. No message was traced. The tunnel also delays packets to peers that were idle for half a minute, which the trades make unlikely but do not exclude.
- **After a loss: more work and a cold JVM.** The replica set of the lost node had four times its p99, and thirteen times when the node returned.
- **In overload: a few replica sets and generators.** Errors began at 2 million ops/s while the new generators were cold, and stayed above 0.1% from 6 million on. Five generators had two thirds of them. The nodes refused almost nothing; most errors in the last second
  were `Unsent` or had no connected node. Three generators did not finish their final check in time or at all. The median node still had 0.8 idle cores, so **the nodes' own limit was not reached**.

## What to work on

1. The drop. It is the only load here that is far from the limit, by a factor of 1,000, and it harms every other player. Its cost must not grow with the number of replica sets.
2. The tail of one slow, lost or returning machine: move its share of the coordination without closing connections.
3. Packets and wake-ups for each operation, which decide both the CPU time and the wait for a core.
