# The figures of release 0.5.0, and of the work on 0.7.0

These figures were in the manual before [those of 0.7.0](figures-of-0.7.0.md). Under the headings from "The main job" to "Backup", "now" and "this version" mean 0.5.0. No run of the main job in the first four tables had an error or a wrong answer.

## Method

- A 32-vCPU AMD EPYC virtual machine that runs nothing else, with loopback and one disk for all nodes. A sync takes 0.25 to 0.7 ms.
- Three nodes with all their threads pinned to 4 cores each, default settings, no cache of `bin/train`, and 1 ms injected between zones.
- The main job is [`bench --workload diorama`](../docs/benchmarking.md) over 100,000 players with Zipf keys, through the stock Java driver. Every answer is checked.
- Peak is a closed loop. A stated rate is an open loop, timed from the due time, with the driver's heartbeats off because they stall the generator.
- The versions alternate, with three runs of 30 s each ([`bin/compare`](../docs/benchmarking.md#comparing-two-versions)). Semicolons separate runs, and ratios are of medians.
- The host's speed varies by up to a factor of two, so only the figures of one row compare well.

Two effects favour this version. Its injected delay is closer to the nominal one, which is part of the gain in latency. And kernel workers take about 0.3 µs of each operation's journal write, outside the measured CPU time.

## Early commits of 0.7.0

Commit `7a6d9eb`, with `bin/benchmark --players 100000 --rtt-ms 1 --train no --jit-seconds 22 --duration 8 load read-cas claim`. The last three rows are of `a0835c7`, with `latency purchase`. The runs are too short to show compactions.

| Measure | 0.5.0 | 0.7.0 | Ratio |
|---|---|---|---|
| Peak, thousand ops/s | 405; 392; 398 | 277; 301; 291 | 0.73 |
| CPU for an operation at the peak (µs) | 28.6; 29.7; 29.2 | 42.2; 38.6; 40.2 | 1.38 |
| Bytes allocated for an operation | 5,716; 5,509; 5,625 | 7,812; 8,540; 8,130 | 1.45 |
| Bytes journaled for an operation | 497; 474; 493 | 878; 951; 908 | 1.84 |
| Drop by read and CAS, thousand ops/s | 456; 506; 519 | 244; 248; 275 | 0.49 |
| Drop by claim | 524; 500; 550 | 295; 298; 303 | 0.57 |
| Drop by purchase | 31.0; 35.4; 34.7 | 28.2; 23.3; 26.3 | 0.76 |
| CAS p50 at 20,000 ops/s (ms) | 1.95; 2.02; 1.92 | 2.15; 2.14; 2.16 | 1.10 |
| The same, p99 | 10.0; 5.44; 3.86 | 3.80; 8.98; 4.24 | within the noise |

Each write without a request ID also updates its token's [history](../docs/resends.md), which 0.5.0 lacks. The purchases have request IDs, so their loss has another cause, which is unknown.

Commit `2b99ba5` against 0.6.0, with the experiments `load request-ids`:

| Measure | 0.6.0 | 0.7.0 | Ratio |
|---|---|---|---|
| Peak, thousand ops/s | 164; 169; 183 | 246; 270; 293 | 1.59 |
| The same with a request ID on every write | 229; 248; 294 | 277; 279; 309 | within the noise |

## The main job

Commit `50ad363`.

| Measure | 0.4.0 | Now | Ratio |
|---|---|---|---|
| Peak, thousand ops/s | 237; 243; 274 | 462; 432; 435 | 1.79 |
| CPU for an operation at the peak (µs) | 47.7; 46.6; 40.8 | 25.3; 27.2; 27.0 | 0.58 |
| CAS p99 at the peak (ms) | 62; 61; 53 | 26; 27; 26 | 0.43 |
| CAS p99 at 150,000 ops/s (ms) | 30.3; 25.9; 24.6 | 6.7; 6.6; 6.9 | 0.26 |
| The same, p99.9 | 55; 49; 44 | 14; 9.9; 13 | 0.27 |
| CAS p50 at 20,000 ops/s (ms) | 2.41; 2.35; 2.33 | 1.95; 1.94; 1.95 | 0.83 |
| The same, p99 | 7.1; 5.0; 6.7 | 2.9; 2.9; 2.9 | 0.43 |
| Trades among 20,000 players, thousand a second | 41.6; 43.1; 43.8 | 64.2; 66.4; 58.0 | 1.49 |
| Purchases in a drop of 5,000 clients, thousand a second | 31.5; 31.4; 32.7 | 35.7; 38.5; 38.7 | 1.22 |
| Bytes allocated for an operation | 9,250 | 5,600 | 0.61 |
| Bytes journaled for an operation | 759 | 489 | 0.64 |
| 2 cores a node and TLS, beside other work: peak, thousand ops/s | 104; 102; 109 | 200; 226; 205 | 1.97 |
| The same with 256 connections a node, and a request ID on every write | 76; 71; 71 | 99; 103; 109 | 1.46 |

Commit `fdbd2b6`. All rows but the first have runs of 15 s, and † marks 20% or more of steal time.

| Measure | Result |
|---|---|
| Peak against the first version, `9218a23`, thousand ops/s | 398; 467; 474 against 184; 220; 235 |
| Peak with `bench --direct`, 2 cores a node | 264; 285; 251 |
| The same with 8 cores | 798; 786; 406†, which is 74% of linear |
| CAS p99 at 20,000 ops/s with 16 loops on 4 cores (ms) | 3.4; 3.2; 7.6† |

Ten minutes at 375,000 ops/s, 70% of that machine's peak, had a CAS p50 / p99 / p99.9 of 6.0 / 385 / 608 ms. That is one run at `1a49173`, beside other work. The nodes used 10.7 of their 12 cores,
and the generator's own p99 of waiting to send was 349 ms.

## Large data

These ran on shared CPUs and disks, once unless several runs are listed. Each link has the method.

| Case | 0.4.0 | Now |
|---|---|---|
| [15 GB of rows and 1.5 GB of storage memory](large-data.md) on slow machines of 2 cores: peak, thousand ops/s | 28; 31; 31 | 61; on other machines 52; 51 |
| The same: CAS p99 at 20,000 ops/s (ms) | 122 | 71 over 30 minutes; 36 with all rows in memory |
| The same: bytes written for each one changed, at the peak | 11.3 | 5.7 to 7.5; 10 at 20,000 ops/s |
| The same: restart without load or the JVM cache (s) | 6.2 to 7.2 | 5.6 to 6.6 |
| [A node returns](changed-tokens.md) after 1% of its partitions, of 479 MB, has changed | copies all | reads 5.1 MB, copies 5.8 |
| [Unthrottled streaming](catch-up.md#speed) (MB/s) | 301 | 435 |
| [A scan of 20 rows](table-scans.md#results) beside 1.5 GB of other tables | 11.3 s | 36 to 51 ms |

The goals of three times the peak and of 7 bytes written are not reached. With [20,000 expiring keys a second](local-expiry.md#results) and no other data, a node levels off at twice the live rows, with a p99 of 4 to 7 ms. That was not repeated beside 15 GB.

### Copies

Three machines of 4 cores with 15 GB each and a tenth of that in memory, at 20,000 ops/s except for streaming, one run each. [The journal](large-copies.md) has the method, the same at 1.5 GB, and what follows for 200 GB.

| Case | Result |
|---|---|
| A node returns after its peers' journals have moved on | Copies 1.06x of the changed partitions, in 210 s. CAS p99 53 ms, against 30 while it was down and 25 afterwards. |
| A second replica stops for 10 minutes meanwhile | No crash and no operator. With heaps of 1 GiB, writes were refused for 121 s. |
| Rebuild during a drop, with the sources paused and one killed | Copies 1.0x of the data, in 12 minutes. |
| Unthrottled streaming | 177 MB/s, of a link's 486. |
| Six flipped bits in a table file | Repaired in one scrub pass, with no client error. |

## A sick node

Six machines of 4 cores, 3 to 6 ms apart, at 74,000 ops/s. The figure is the stock driver's CAS p99 in ms from a fault's second second on, in [three runs](sick-nodes.md#separate-machines).
Without a fault it was 34 to 107. The driver loses up to 300 requests at the onset, and none to SIGTERM. `rondo-client` loses none, and its slowest request takes 92 to 326 ms.

| Fault | CAS p99 |
|---|---|
| A node is killed | 117; 47; 41 |
| It returns (two runs of a build without a slow start) | 142; 127 |
| It is paused | 48; 56; 36 |
| Its disk has 100 IOPS | 78; 84; 91 |
| Its disk has 10 IOPS | 76; 61; 42 |
| Its file system is frozen | 43; 51; 34 |
| It has a quarter of its CPU | 67; 49; 186 |
| Its packets take 100 ms longer | 92; 58; 51 |
| Two zones cannot reach each other | 115; 69; 47 |
| A zone is cut off from its peers | 57; 58; 49 |

## Expensive requests and overload

Beside 18 kinds of [expensive requests](expensive-requests.md), the main job had no error, and its p99 stayed within 2x in 29 of 54 runs.
At [three times the peak](admission.md), goodput was 94 to 107% of the peak on 3 nodes, and 46 to 71% on 120 machines.

## Plug-ins

`driver-tests/run cost` measures the CPU time of a prepared write without and with a [plug-in](../docs/clients.md#plug-ins). These are medians of five rounds, in µs. The client and
three nodes shared three cores of a busy machine, so the figures are only indications. For reads, the client's CPU time differed by less than the variation between rounds.

| Driver | Client without | Client with | Nodes without | Nodes with |
|---|---|---|---|---|
| Java | 72 | 81 | 396 | 464 |
| Python | 296 | 320 | 608 | 689 |
| Node.js | 45 | 56 | 377 | 407 |
| gocql | 98 | 114 | 511 | 572 |

## Backup

The slowest trade during a backup took 120 ms for the nodes' first backup, 60 ms for the second, and 57 ms with a node down. That is one run of
[`backup-stall`](scripts/backup-stall): three nodes without TLS, 4,096 ranges and 1,000 trades a second, on 12 CPUs of a shared machine.

## Archive and change feed

Three nodes on an idle machine with 32 cores and a local directory. The first two rows have two runs, and the others one.

| Case | Command | Result |
|---|---|---|
| The log, at half of peak, with 4 cores a node and 1 ms between zones | `bin/benchmark --players 100000 --rtt-ms 1 load archive` | 2 and 4% more CPU time. CAS p99 14 and 21 ms, against 10 to 19 ms without an archive. |
| A feed of both tables | the same | A further 1%. CAS p99 19 and 22 ms. |
| One consumer | `bin/benchmark-feed` | 290,000 to 320,000 changes a second. Delay p50 3.6 s, p99 5.5 s. |
| 1.9 GB in 64 ranges, with 8 cores a node | `bin/benchmark-restore load,base,restore` | Base copies at 220 to 290 MB/s a node; a restore at 260 MB/s a node. Ranges of 230 KB reach a third of that. |

## Indexes

Single runs of [`IndexTimes`](scripts/IndexTimes.java). Three nodes with 1 GiB of heap and the client shared three CPUs of a busy machine.

| | 1 million rows | 10 million |
|---|---|---|
| Lookup at a round trip of 50 ms, p50: unique; 10 rows | 103; 104 ms | 104; 108 ms |
| The same on loopback | 0.7; 5.6 ms | 0.9; 8.9 ms |
| Build: unique; 10 rows for each value | 20; 25 s | 436; 587 s, beside compilations |
| Paging through a value that all rows share | 18 s | |
| Trades a second: without an index; with a unique one | 9,400; 8,200 | |

## Last measured on 0.4.0 or earlier

[The journal](figures-of-0.4.0.md) has the method and the commit of each.

| Case | Result |
|---|---|
| Peak of the main job against durable Cassandra 5.0.9, without injected delay | 12 times Cassandra's 10,700 to 16,900 ops/s |
| CAS p50 / p99 at 7,000 ops/s | 1.2 / 3.3 ms, against Cassandra's 15 / 150 ms |
| Medians with 20 ms between zones | CAS 21.8 ms, read 20.8 ms, trade 23.1 ms |
| Conditional decrements of one row by 5,000 clients | 90,000 to 119,000 a second |
| TLS on all ports | 8% of the throughput |
| An idle node with `--profile small` | 137 MB resident, 0.9% of a core |
| 300 virtual machines at 2,000,000 ops/s | CAS p99 31 ms; 507 ms on the ranges of a killed node, 52 ms without a zone, 59 ms while 30 nodes join. No wrong answer. |
