# The figures of release 0.4.0

Every run as it was reported with that release. [Performance](../docs/performance.md) has the current figures.

On three nodes of 4 cores, the main job peaks at about 240,000 operations per second, 12 to 14 times durable Cassandra 5.0.9.
At 7,000 operations per second CAS p99 is 2.5 to 4 ms. A killed node serves again 2 to 4 s after its start. **The targets for throughput,
CPU cost and the tail at 70% of peak are missed.** No run had a wrong answer.

## Method

- A 32-vCPU AMD EPYC virtual machine, loopback, one disk for all nodes. The mean sync time was 0.3 to 0.9 ms, and up to 1.6 ms
  with steal time. No delay is injected unless a round-trip time is stated.
- Three nodes, each pinned to 4 cores with 10 GiB of storage memory and the cache of `bin/train`. The generator has other cores. No TLS.
- The main job is [`bench --workload diorama`](../docs/benchmarking.md) over **100,000 players** unless stated, after 20 to 40 s of warm-up.
- Peak is a closed loop with 4,096 requests in flight. A stated rate is an open loop, timed from the due time.
- Each figure is **one run of 6 to 8 s**; semicolons separate runs. The code is `e94e8e4`, or `3aee96d` just before it, unless a commit is named.
- **The host's speed varies twofold within minutes**, even without steal time: the same build peaked at 146,000 and 254,000.
  Only runs at the same time compare well.
- ◊ marks a machine of the same type whose other 14 CPUs ran other work, with 6 cores for the generator.
- Cassandra has Paxos v2, a batch commit log with direct I/O, trie memtables, an 8 GiB G1 heap, `QUORUM`, and 90 s of warm-up.

The column "Experiment" is the last argument of this command. `bin/benchmark --help` has the options.

```sh
bin/benchmark --players 100000 load EXPERIMENT
bin/benchmark --players 100000 --hosts HOST --pids PID,PID,PID --concurrency 1024 --jit-seconds 90 load EXPERIMENT  # Cassandra
```

Keep the nodes and the generator off the CPU that serves the disk's interrupts (`/proc/interrupts`).

## Against Cassandra

One system at a time, within 25 minutes. Rondo's first run had no steal time. **All other runs had up to 28%**, which slowed both
systems. Ratios are of medians. Cassandra has reached 17,600 ops/s [without steal time](measurements.md), a fourteenth of Rondo's first run.

| Measure | Experiment | Rondo | Cassandra | Target |
|---|---|---|---|---|
| Peak, thousand ops/s | `load`, `peak` | 247; 147; 164 | 13.7; 16.9; 10.7 | 20x: **missed**, 12x |
| The same, Cassandra with syncing off | `peak` | | 25.9; 20.3; 23.1 | 8x: **missed**, 7.1x |
| Server CPU per operation (µs) | `load`, `peak` | 47; 75; 59 | 763; 649; 951 | 30 µs: **missed** |
| CAS only, uniform keys, thousand ops/s | `cas` | 205; 109; 112 | 6.2; 4.3; 5.6 | 30x: **missed**, 20x |
| CAS p50 at 7,000 ops/s (ms) | `--rates 7000 rates` | 1.1; 1.4; 1.2 | 30; 14; 15 | |
| CAS p99 at 7,000 ops/s (ms) | `--rates 7000 rates` | 2.5; 4.0; 3.3 | 501; 150; 143 | lower: met |

Rondo had no error. Cassandra had 1,700 to 2,500 write timeouts in each peak run, and 127 to 393 at 7,000 ops/s.
[The journal](hot-path.md#where-the-rest-goes) has the profile behind each miss.

## Against `baseline`

Both clusters at the same time (`--checkout`), each with 4 cores for its generator, and with their CPUs swapped from run to run. No steal time.

| Measure | Experiment | Rondo | `baseline` |
|---|---|---|---|
| Peak, thousand ops/s | `load` | 185; 254; 236 | 178; 211; 225 |
| CPU per operation (µs) | `load` | 59; 44; 45 | 61; 51; 49 |
| CAS p99 at the peak (ms) | `load` | 76; 59; 58 | 99; 76; 79 |
| CAS only, thousand ops/s | `cas` | 154; 161; 158 | 149; 143; 163 |
| Seconds of load until 90% of peak | `load` | 10; 13; 13 | 20; 19; 20 |

## Throughput

| Measure | Experiment | Result | Target |
|---|---|---|---|
| A request ID on every write | `request-ids` | 84%; 93%; 85% of each cluster's peak | 70%: met |
| Bytes stored per outcome and replica◊ | `outcome-size` | 51, of which about 4 are the players' own rows | |
| 1 → 2 → 4 cores per node◊, thousand ops/s | `--cores N load peak` | 56; 64 → 100; 104 → 186; 223; 185, which is 78% of linear by the medians | 80%: **missed** narrowly |
| 1 → 2 → 8 cores per node, with 4 to 13% steal time | `--cores N load` | 57 → 105 → 399 with 8,192 in flight, which is 87% of linear | 80%: met |
| 1,000,000 players◊ | `--players 1000000 load peak` | 151,000; 156,000; 132,000 at 69; 66; 83 µs | |
| Goodput when offered twice the peak | `overload` | 293,000, 119% of peak, with 15,200 `Overloaded` and 5,200 `ReadTimeout` errors | 80%: met |
| The same past the limit for refusals, from 288 connections to 3 nodes of one event loop, commit `b68ac7b` | [method](overload.md#refusing-at-once) | 81% and 67% of peak with 40% writes, 85% with only writes; 2 GB heaps sufficed | 80%: **missed** in one of three runs |

In `overload` the generator keeps 64,000 requests in flight, which makes larger batches, and queues the rest. With 6 cores for those
64 sessions◊, goodput was a third of peak and the generator then lost a connection. With 12 cores, and 2 for each node, it was 153%.

## Latency

![CAS latency against throughput](latency-throughput.svg)

Experiment `rates`, on a cluster whose peak was 146,000 before these runs and 214,000 after them.

| Share of peak | ops/s | CAS p50 | p99 | p99.9 (ms) |
|---|---|---|---|---|
| 10% | 14,600 | 1.4 | 6.6 | 10 |
| 30% | 43,700 | 5.0 | 19 | 28 |
| 50% | 72,900 | 2.8 | 14 | 34 |
| 70% | 101,800 | 4.6 | 18 | 30 |
| 90% | 130,800 | 4.5 | 14 | 22 |

The target at 70% is a p99 under 10 ms: **missed**. Three other clusters had 18 ms at 173,000 ops/s and, with steal time, 32 and 49 ms.

| 20,000 ops/s, 1 ms between zones (`latency`) | CAS | Target |
|---|---|---|
| p50 | 2.50 ms | floor + 0.5 ms: met. The floor is 2.06 ms: a read's median (1.71) plus a sync (0.35). |
| p99 | 5.0 ms | 4 ms: **missed** |
| p99.9 | 9.1 ms | 10 ms: met |

Nine nodes of one core, beside another cluster, 20 ms between zones, 500 ops/s, commit `f82ddd9`, `--nodes 9 --cores 1 --players 5000 load wan`.
The target for each median is 24 ms, and 25 ms for a trade. All are met.

| Case | CAS or trade p50 (ms) | Read p50 (ms) |
|---|---|---|
| All nodes up | 21.8 | 20.8 |
| One node dead | 21.5 | 20.6 |
| Through a node that is not a replica | 21.8 | 20.9 |
| Trade between two players | 23.1 | |

## Failures

One of three nodes fails at half of peak, on uniform keys: 73,000 ops/s in the first run, 124,000 in the second. A pause lasts 5 s, and the
run includes the resume. **No request failed, none took 100 ms**, and the fast-path share rounds to 100%. Latencies are of all requests.

| Experiment | Clients | p99 normal → fault (ms) | Maximum (ms) | p99 within 2x |
|---|---|---|---|---|
| `pause` | of the other nodes | 5.3 → 7.1; 15 → 12 | 21; 36 | met |
| `pause` | `rondo-client` | 7.9 → 15; 10 → 20 | 51; 64 | met, at 1.9x |
| `kill` | of the other nodes | 5.3 → 37; 15 → 11 | 93; 27 | **missed** in the first run |
| `kill` | `rondo-client` | 7.9 → 27; 10 → 17 | 94; 82 | **missed** in the first run |

Three later `kill` runs at `7277977` had no failed request either. For clients of the other nodes, p99 went 29 → 12; 16 → 10; 45 → 129 ms, with maxima of 38; 27; 279 ms.
For `rondo-client` it went 9.9 → 27; 10 → 13; 14 → 43 ms, with maxima of 73; 59; 118 ms. The third run, on a slower host, **missed** the limit of 100 ms.

In `restart` a node is killed and restarted at 70% of peak, with all clients on the other two, for 30 s. No request failed. The targets
are a p99 under 25 ms and no request over 250 ms: the first is **missed** in both runs, and the second in one.

| ops/s | CAS p99 / maximum with no fault (ms) | With the kill and the restart |
|---|---|---|
| 102,000 | 16 / 48 | 27 / 90 |
| 173,000 | 105 / 293 | 337 / 584 |

A killed node served 1.9 to 3.7 s after its process started, in seven restarts, and 2.6 and 2.8 s under that load. The target of 5 s is met.

## Drops and clocks

5,000 clients in a closed loop, 1 ms between zones, request IDs on all arithmetic, and 19 cores for the generators. On 3 nodes, the claims,
decrements, purchases, the kill and `drop-impact` are current. On 12 nodes, the first four rows and the two stalls are of `82a6ace`, the stalls on a busy machine. **The other figures are of commit `60b7aeb`**, and † of `17701f7` on a busy machine,
unless another is named. The 12 nodes have **one core each** (`--nodes 12 --cores 1`). Times are in ms.

| Case | Experiment | 3 nodes of 4 cores | 12 nodes of 1 core | Target |
|---|---|---|---|---|
| Claims, row after row | `drop` | one winner each, maximum 37 | one winner each, maximum 134 | 250: met |
| Decrements a second | `drop` | 119,000, p99 58; 90,000, p99 81 | 90,900, p99 90 | 100,000 and 100: the rate is **missed** in two of three runs |
| Purchases a second | `drop` | 27,700, p99 211 | 20,800, p99 360 | 20,000 and 500: met |
| Read, then CAS | `drop` | 97 sold a second, maximum 26 | 44 sold a second, maximum 64 | 250: met |
| The same on Cassandra, on busy CPUs, with a 4 GiB heap and no injected delay | `bench --workload drop --shape read-cas --timeout-ms 15000` | 0.4 sold a second (11 in 30 s), maximum 10,400, 12,990 timeouts | not measured | |
| Dependency sets of decrements and purchases, 500 / 5,000 / 50,000 clients | `drop`, `drop-scale` | at most 8 / 8 / 8 | at most 8† / 8 / 9† | no growth: met, except for one set of 9 |
| 50,000 clients, decrements a second | `drop-scale` | 120,000, p99 660, no error | 72,000†, p99 1,005, no error | |
| 50,000 clients, purchases a second | `drop-scale` | 32,500; a third of the requests get `Overloaded` after 1 s, and none times out | 9,700†; four fifths get `Overloaded`, and 1,479 (0.5%) time out in the driver | |
| A quarter of the buyers lose their majority: longest stall | `drop-majority` | impossible: all ranges have the same replicas | 169 (paused), 192 (killed); the only error is `Unavailable` | 200: met |
| A replica of the hot row is killed: longest stall | `drop-kill` | 67; the 1,581 requests on its connections fail | 92; the 1,762 requests on its connections fail | 200: met |
| Trade p50, 20 ms between zones | `wan` | not measured | 26.3 (commit `7e1455a`†) | 25: **missed** |
| One clock right → 300 ms fast, slow: p99 of the main job at 20,000 ops/s | `skew` | 5.0 → 5.4, 4.5 | 16 → 10, 7.3 | 1.2x: met |
| The same: p99 of 2,000 trades a second | `skew` | 7.3 → 7.2, 5.6 | 17 → 11, 8.5 | 1.2x: met |
| The same: the fast-path share | `skew` | 99.7% → 99.6%, 99.7% | 99.2% → 99.4%, 99.5% | 2 points: met |

The 12 nodes were still getting faster during `skew`, which could hide a small effect. [The protocol](../docs/protocol.md#limits) names the
two cases in which a buyer's lost majority does block the hot row.

In `drop-impact` the main job runs beside the drop, at 6,700 ops/s for each node. A quarter of its rows share the hot row's event
loop. Neither job had an error. The target, a p99 within 2x, is **missed**: a closed loop takes the processor time that is free, and the event
loops then wait for a CPU ([journal](hot-tokens.md)).

| Drop | 3 nodes: main job's p99 | Sales a second | 12 nodes: main job's p99 | Sales a second |
|---|---|---|---|---|
| None | 4.9 | | 50 | |
| Decrement | 12 | 94,300, p99 73 | 43 | 53,000, p99 310 |
| Purchase | 16 | 29,900, p99 200 | 173 | 8,900, p99 1,021 |

On 12 single cores the main job alone was 95% of the peak measured just before it, so those columns show saturation.

Larger clock errors were measured by [`verify`](../docs/guarantees.md) at about 600 requests a second, on shared CPUs. No answer was wrong and
no request went unserved.

| Scenario | While the clock is wrong, p50 / p99 | After the correction |
|---|---|---|
| `skew`, 4 nodes, commit `1143127`: a node or a zone off by an hour or a year, either way | 2.6 / 19 | 2.6 / 9.6 |
| The same: all zones jump | 2.6 / 36 | 2.6 / 9.6 |
| `skew-restart`, 6 nodes: a node, a zone or all restart with such a clock; from 2 s after the restart | 2.4 to 4.9 / 9 to 21, once 88 | 2.2 to 4.2 / 8 to 21; up to 84 after a restart of all |

## Other workloads

Closed loops◊, Cassandra and Rondo in turn on the same cores, with 8 to 20 s of warm-up for each workload after the main job. The experiment is
the workload's name. The target is to be no slower: met, except that `large-value` is 9% slower. No request failed.

| Workload | Rondo ops/s | p99 (ms) | Cassandra ops/s | p99 (ms) |
|---|---|---|---|---|
| `unprepared` | 64,700 | 12 | 12,600 | 51 |
| `batch` | 15,200 | 49 | 4,930 | 124 |
| `large-value` | 2,660 | 21 | 2,940 | 30 |
| `large-partition` | 34,700 | 13 | 14,000 | 60 |
| `paged` | 4,260 | 7.6 | 2,090 | 16 |
| `queue` | 9,920 | 4.5 | 663 | 141 |

### At ten times the size

Experiment `NAME:SIZE`, on the same cluster. The target is to grow no worse than the job requires.

| Workload | Sizes | ops/s | p99 (ms) | Target |
|---|---|---|---|---|
| `batch` | 20 → 200 rows | 15,200 → 1,380 | 49 → 1,132 | throughput met, but **44 `Overloaded` and 28 `WriteTimeout` errors**. A new cluster had none, and a p99 of 461. |
| `large-value` | 100 KB → 1 MB | 2,660 → 172 | 21 → 401 | **missed**: 65% of the bytes per second |
| `unprepared` | 10,000 → 100,000 rows | 64,700 → 64,000 | 12 → 10 | met |
| `large-partition` | 1 → 10 million rows | 34,700 → 33,400 | 13 → 14 | met |
| `paged` | 10,000 → 100,000 rows | 4,260 → 3,750 | 7.6 → 8.8 | met |
| `queue` | 10,000 → 100,000 deleted rows | 9,920 → 9,630 | 4.5 → 4.8 | met |
| `trade` | 20,000 → 200,000 players | 20,300 → 19,600 | 32 → 31 | met |

## TLS

Release 0.2.0. The main job at peak with TLS on all ports and login, against a cluster without them on the same cores, alternately for 8 s each. It has 2,048
requests in flight, 1 GiB of storage memory, and the data directories on tmpfs, while the other half of the machine was busy.

| | Operations per second | Server CPU for each operation (us) |
|---|---|---|
| With TLS | 162,000, 161,000, 198,000 | 63.8, 65.6, 52.0 |
| Without | 199,000, 160,000, 216,000 | 51.3, 62.6, 48.3 |

Pair by pair, TLS costs 5 to 24% more CPU and 0 to 18% of the throughput, with a median of 8% for both. Repeated runs differ by more than that.

```sh
bin/rondo cluster start --dir D --tls --cpus-per-node 4   # then admin superuser
bin/rondo bench --players 100000 --clients 2048 --user root --tls-ca D/tls/admin/ca.crt --server-pids PID,PID,PID
```

## Backup and restore

One run each, with TLS and the data directories on tmpfs, on 14 CPUs that other jobs also used. The data is 4.8 GB in 4,096 ranges.

| Operation | Result |
|---|---|
| Backup under 2,000 trades a second, with one of three nodes down and `history_bytes` at 128 MiB | 61 s, in one attempt and without a client error. A node wrote 249 MB of journal meanwhile. |
| Restore into 4 nodes with 1,024 ranges and replication factor 2 | 118 s. The coins and items of all 20,000 traders are conserved. |

## Ring changes

All nodes run on one machine, beside other work, at commits up to `7e1455a` unless stated. Nodes are added with `cluster add` and loaded with `bench --rate`.
[Separate machines](#separate-machines) has the runs with 10 GB, and [membership](../rondo-membership/README.md#measured) the simulation of 1,000 nodes.

| Case | Result | Target |
|---|---|---|
| Unthrottled streaming of 2.35 GB in 256 ranges, one node to one, 6 cores each | 388; 361; 370 MB/s, bound by the source's CPU. The disk writes 1,400 MB/s. | half of that: **missed** |
| The same in 4,096 ranges of 0.6 MB | 133 MB/s, bound by the rate of epochs | **missed** |
| 3 → 9 → 6 nodes, 300 ops/s sent only to the first three, as by a stale driver | no error or wrong answer | met |
| Bytes that the six joiners copied | 1.01x of the rows of their ranges | 1.2x: met |
| Planned copies in 1,953 random changes, with 1 to 6 zones and 1 to 5 replicas (`RingPlannerTest`) | at most 1.17x of the minimum; exactly the minimum with one replica per zone | 1.2x: met |
| 300 idle nodes with `--profile small`, 30 s after their start | mean 137 MB resident (at most 152), 4.4 MB of disk, 0.93% of a core (at most 1.9%) | 200 MB and 50 MB: met; 1%: met by the mean only |
| 300 + 30 of them on 29 cores, the generator on 3 others, 3,000 ops/s for 110 s, commit `bf96fbf` | no wrong answer and no error; CAS p50 91 ms, p99 493 ms, maximum 930 ms | met |
| The same on 21 cores, of which 19 were busy | no wrong answer, but 85 refusals and 331 timeouts in 330,000 requests; CAS p99 2.5 s | **missed** |

[The journal](streaming-rate.md) has the profiles.

## Separate machines

Virtual machines in three zones, each with its own disk and clock. Every row is one run. [The journal](separate-machines.md) has the history.

**These machines are slow and uneven.** Their traffic passes through tunnels that take as much CPU as Rondo does, processors differ
by a factor of two, and the hypervisor takes up to half of some nodes' time. An operation costs about 160 µs of server CPU at the steady rate, and 55 µs at peak.

### Size

Commit `7277977`, on nodes of 4 cores and 16 GB with two event loops, and one generator of 4 cores for every three nodes ([commands](../rondo-workload/README.md#many-generators)).
Ten of the 100 generators had 8 cores. The steady load has uniform players, and 100 hot rows that take 1% and have their own generator. A quarter of it goes through `rondo-client`,
and the rest through the driver with `ReplicaFirstPolicy`. The players are divided in two ways:

- **By token:** each generator has the players of about one replica set, and at most 2,000 requests in flight. This measures the nodes.
- **By ID:** each generator sends to all nodes, so few requests share a packet. The generators' network path then sets the latency, but all of their requests can queue on one slow replica set.

| Players divided by token | 12 nodes | 300 nodes | Target |
|---|---|---|---|
| Players loaded / online (millions) | 1.6 / 0.16 | 40 / 4 | |
| Peak ops/s, without errors | 431,000 | 9,770,000 | |
| The same per node | 35,900 | 32,600 (91%) | 80% of 12 nodes: met |
| Steady ops/s | 80,000 | 2,000,000 | 2,000,000: met |
| Fast path, of all writes | 99.99% | 99.94% | 95%: met |
| CAS p50 / p99 / p99.9 (ms), without the hot rows | 10 / 25 / 37 | 9.1 / 31 / 79 | network + 5 ms: **not shown** |
| TCP echo under load, p50 / p99: generator to node | 2.5 / 12 | 2.4 / 12 | |
| The same, node to node | 2.4 / 11 | 2.6 / 15 | |
| Resident memory (GB) | 8.5 | 8.6 | level: met |
| Peer connections, median / maximum | 26 / 27 | 44 / 70 | level: met, but for one node during a join |
| Idle CPU, % of a core, with a metrics scrape every 2.5 s | 4.7 (`186afe5`) | 3.4 empty, 5.3 loaded | level: met |
| Rows on a node (GB) | 1.8 | 2.0 | |

- The peak is 15 s of a closed loop over the online players, with 3,000 requests in flight from each generator, so each replica set runs at its own speed. They reached
  57,000 to 125,000 ops/s. **An equal load on all sets would be limited by the slowest, to 5.7 million**: 62% of the same figure per node at 12 nodes.
- A CAS crosses both echo paths. Its p99 is 3 ms above the sum of their p99s, which probably overstates the network's share, and 16 ms above the larger one.
- The hot rows had a CAS p50 / p99 of 23 / 59 ms. A stock driver that sent 1,000 ops/s to all 300 nodes beside that load had 8.6 / 35 ms.
- During a join the median node has up to 61 peer connections, and the first metadata replica, which drives the moves, almost 800. They close when idle.

### Faults at 300 nodes

All at 2,000,000 ops/s. **Every generator finished its final check, and none of 1.2 billion answers was wrong.** `rondo-client` returned no error. The targets are a p99
within 2x on the affected ranges, no refusal, and no stall over 1 s. Latency is CAS without the hot rows. A stall is the longest time without a success on one range.

| Players divided by token | p99 before (ms) | p50 / p99 / p99.9 / maximum (ms) | Stall (ms) | Errors of the driver alone | Targets |
|---|---|---|---|---|---|
| No fault, 35 s | | 9.1 / 31 / 79 / 321 | 132 | 0 | |
| A node killed for 15 s, and 22 s after its restart | 21 | 8.6 / 507 / 678 / 979 | 745 | 103 closed connections | p99 **missed** |
| A zone cut off for 35 s, and healed | 31 | 11 / 52 / 199 / 2,480 | 236 | 21,000 timeouts, nearly all in the first 10 s | met |
| The drop: 5,000 clients, 51,000 sales a second | 21 | 12 / 39 / 55 / 74 | 47 | 0 | met |
| One clock 300 ms fast | 19 | 8.6 / 18 / 29 / 85 | 31 | 0 | met |
| 30 nodes added: 1,110 replicas moved in about 165 s | 31 | 12 / 59 / 149 / 487 | 237 | 0 | met |
| The drop, the clock and 30 more nodes together, 55 s | 29 | 11 / 39 / 70 / 288 | 78 | 343 timeouts of the drop in its first 10 s | met |

- The kill's p99 comes mostly from one stall of both survivors, 12 s after the kill. Its cause is unknown.
- The worst 10 s of the join had a p99 of 149 ms, but so did the other ranges and the echo.
- The run ended before the second join did, at two thirds of its moves.
- Before the first row, one generator stalled for 3.3 s and had 658 timeouts. Its replica set answered the others normally.

The kill and the zone cut also ran with the players divided by ID, and with the driver's default policy on the ten larger generators. **That load misses the latency target
without any fault:** an echo from a generator took 37 / 109 ms, eight generators had a standing backlog, and CAS p50 / p99 was 55 / 3,900 ms. The median generator's p99 was 115 ms in a typical second.

| Players divided by ID | Stall of a replica set (ms) | Errors of the driver alone | Refusals |
|---|---|---|---|
| A node killed for 15 s, and restarted | 293 | 710 closed connections | none: met |
| A zone cut off for 35 s, and healed | 316 | 122,000 timeouts, nine tenths of them in the first 10 s | 1,442 `Overloaded`: **missed** |

The refusals came from one replica set, whose survivor lost 31% of its time to the hypervisor. They ended within 10 s, while the zone was still cut off.

**Not reached:** 60 TB, or 200 GB a node against 1.7 GB here. At that size a join copies for 50 minutes at the default rate, and up to four times as long on
busy nodes. The rows then exceed memory, as in the next run.

### Data beyond memory, and resizing

Nodes of 4 cores, and the main job with Zipf keys unless stated. The first two rows are from a commit before `8f97d36`. The others have slow start, at commits up to `5cd026b`.

| Run | Result | Target |
|---|---|---|
| 3 nodes with 16 GB of rows and 1.6 GB of memory each, 20,000 ops/s for an hour from a cold start | No error. CAS 13 / 49 / 650 ms, and 13 / 45 / 73 without the first minute; longest stall 188 ms | p99 of 10 ms: **missed** |
| Its peak, and amplification | 36,600 ops/s. A node wrote 90 GB for 5.5 GB of changed rows (16x), and held 17.4 GB for 16.8 GB of rows (1.04x) | |
| 3 → 12 nodes with 11.7 GB a replica (10 GB on disk), 6,000 ops/s | 175 s, no error or wrong answer. Every node has 1,024 ranges, and each joiner copied 2.93 GB, the minimum. CAS p99 16.5 → 72 ms on moving ranges | no error, balance, bytes: met; 2x: **missed** |
| 12 → 3 nodes, the same load | 219 s, no error or wrong answer, the minimum of bytes. CAS p99 32 ms on moving ranges | met (1.95x) |
| 3 → 6 nodes, the joiners with 2 cores, 40,000 uniform ops/s, four runs | No error. The worst 10 s had a CAS p99 of 124 to 338 ms, against 26 to 44 before | 2x: **missed** |
| Unthrottled streaming of 5.9 GB in 2,048 ranges, three nodes to one, no load | 178 MB/s. One TCP connection carried 66 MB/s, and the disk wrote 442 MB/s | half of that link: met; of the disk: **missed** |

During a join the JIT compilers of old and new nodes compete with the event loops ([journal](slow-start.md)).

On one machine, in 21 minutes at 40,000 ops/s, the journal levelled off at 503 MB and a node's resident memory at 3.8 GB.

## Not measured

- 1,000,000 players on Cassandra.
- 8 cores per node, and the comparison with Cassandra, on the current code without steal time.

## Campaigns and fault runs

Commit `bf96fbf`, one campaign each. `verify` ran with `--parallel 2` on machines of 8 cores. No run had a wrong answer or lost data.

| Check | Result |
|---|---|
| `simulate`, 800,000 seeds without and 200,000 with `--ring-changes` | no violation |
| `verify --scenario all --seeds 11`, `--scenario ring,ring-outage,resize --seed 101 --seeds 36`, and `--scenario zone,all-down --seed 22` | 330 of 330 pass; the worst run left 0.7% unserved, against a limit of 1% |
| The same with the cache of `bin/train`, whose training includes these workloads | 330 of 330 pass; at worst 0.13% |
| `verify --hosts` and `bench` on three machines, with power loss on one, two and all three | no acknowledged write lost |
| `rondo-simulator/mutations/run` | all 59 planted bugs are detected |

**With two clusters on only 4 CPUs, 6 of 20 runs of the hardest seeds fail `AVAILABILITY`**, with up to 11% unserved. Newly started JVMs are slow there,
and contended transactions wait for them.

[The journal](separate-machines.md#the-campaigns) has the details, and [history checking](history-checking.md) has other failed runs.
