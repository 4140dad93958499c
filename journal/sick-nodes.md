# Sick nodes and greedy clients

## Problem

A dead node cost little, but one slow disk or link set the tail of the whole cluster. Both fast paths need the coordinator's own sync, a
proposal with one no waited for the slowest vote, and a node with a frozen disk kept its clients.

[A later entry](tail.md) replaces the slow start described here.

## The first version

1. **The slow path around a slow voter.** A vote that takes 5 ms longer than three round trips to a majority is not awaited, the coordinator's own included.
   No safety rule changed: an `Accept` always needed only the durable votes of some majority.
2. **Shedding.** A node cannot tell its own slowness from that of all its peers, so the peers judge, and attach `Outlier` to their pongs. Every responding
   replica must agree, so two slow replicas of a range both keep their clients. `Unavailable` is the only error that the Java, Python and Node.js drivers all send to another node.
3. **Held refusals.** The Java driver prefers the replica with fewer requests in flight, so a draining node that refused at once attracted requests just before it closed.
   It now holds them until the connection is quiet, for at most 50 ms.

### Its measurements

Three nodes with 2 cores each on a machine of 8, 1 ms between zones, 12,000 operations a second, and the stock Java driver. That is far below half of the peak. At 20,000, the
generator's compiler on its 2 cores put the normal p99 at 35 to 75 ms, and those runs were discarded. Each cell is one run unless it lists several, and versions ran on different machines of one type.

```sh
journal/scripts/add-disk-delay RELEASE_0_4_0 OLD
RONDO_JAVA_OPTIONS="-XX:TieredStopAtLevel=1 -Xms2g -XX:SoftMaxHeapSize=2g" bin/benchmark [--checkout OLD] --train no --cores 2 \
    --players 30000 --rtt-ms 1 --duration 8 --concurrency 1024 --peak 24000 load sick:disk-20 sick:cut-off sick-client:delay-100
```

CAS p99 of the median and the worst second in ms, from the second second of the fault on, and the errors of the whole run. Normal was 9 to 16 ms in 0.4.0, and 6 to 10 ms now.

| Fault | 0.4.0 | Before these changes | After | Change |
|---|---|---|---|---|
| Syncs 20 ms longer | 80, 98 | 86, 86 | 8.0, 9.3 | 1 alone |
| 200 ms longer | 406, 408 | 387, 394 | 7.4, 8.3 | 1, 2 |
| Frozen disk | 133, 1,502; 137 errors | 26, 84; 146 errors | 7.9, 9.6; 3 errors at the onset | 1, 2 |
| 100 ms to its peers | 423, 926; 66 errors | 414, 418; 26 errors | 7.1, 55; 24 errors in the first 4 s | 1, 2 |
| Cut off from its peers | 220, 222; 17 errors | | 11, 15; 11 errors at the onset | 2 |
| Frozen disk, `rondo-client` | 106, 402; slowest 571 | | 26, 33; slowest 119 (normal 27, 100) | 1, 2 |
| 100 ms, `rondo-client` | 924, 1,238; slowest 1,493 | | 10, 20; slowest 69 | 1, 2 |
| Requests lost to SIGTERM | 68; 48; 68 | | 18; 20; 10 | 3 |
| A quarter of its CPU | 249, 263 | | 71, 215; 2 errors | not shed |
| No link between two nodes | | | 23, 23 | not shed |
| Worst second after its return | 76; 156; 138 | | 43; 43; 99 | none of its own |

Injected delay does not affect clients, so the gain from closing the connections of a node with a slow network was not measured.

### Rejected, and wrong guesses

- **Shedding a node that is short of CPU** was rejected on paper. To its peers it looks like one that its own clients overload, and that load would move from node to node.
- **A slow start by refusals** was rejected on paper too, because it fails clients that name the returned node.
- **Isolation by gossip alone** took 5 s, at a p99 of 230 ms. The silence of the other replicas now counts too.
- **Measuring an outlier again with each report** made two replicas ping each other forever, in 1 of 3,000 seeds. Without that, idle engines repeated stale reports. A report now
  needs a recent ping, and only the host's periodic check sends a new one.

## Separate machines

Six virtual machines of 4 cores in three zones, and a generator of 8. Traffic passes tunnels that take a core of each node, and a TCP connect takes 3 to 6 ms. Syncs take
0.5 to 0.7 ms. There is no ahead-of-time cache. The stock Java driver peaked at 150,000 operations a second, which is the generator's limit: `bench --direct` reached 259,000 in a closed loop.
The load is 74,000, half through the driver and half through `rondo-client`, at once and on the same 100,000 tokens. Each fault lasts 10 s, on a node of the busier replica set.

[`sick-load`](scripts/sick-load) runs the load and [`SickReport.java`](scripts/SickReport.java). [`sick-node`](scripts/sick-node) injects the faults inside a machine, and the hypervisor the others.

The table has the driver's CAS p99 in ms, in the 30 s before the fault → from its second second on. Seconds are whole seconds of the log, so in run 3 the figure includes the onset.
In the second half of run 1, 126 more machines were loaded nearby, and the normal p99 doubled. "First" is one run of the first version, whose normal p99 was 37 to 65 ms where the generator was steady.

| Fault | First | Run 1 | Run 2 | Run 3 | Errors in runs 1; 2; 3 |
|---|---|---|---|---|---|
| SIGKILL | 45 | 82 → 117 | 49 → 47 | 79 → 41 | 267; 255; 285 |
| The 25 s after its restart (a separate run of three) | 102 | 43 → 56 | 48 → 87 | 51 → 58 | 0; 6; 0 |
| SIGTERM | 392 errors | 85 → 94 | 54 → 54 | 44 → 43 | none |
| SIGSTOP | 49 | 55 → 48 | 51 → 56 | 36 → 36 | 267; 254; 235 |
| 100 IOPS | 156 | 57 → 78 | 58 → 84 | **35 → 91** | none |
| 10 IOPS | 49 | 58 → 76 | 49 → 61 | 34 → 42 | 2; 0; 1 |
| Frozen file system | 57 | 48 → 43 | 50 → 51 | 48 → 34 | 224; 280; 297 |
| A quarter of its CPU | | 57 → 67 | 48 → 49 | **45 → 186** | none |
| Two zones apart | 173 | 71 → 115 | 55 → 69 | 37 → 47 | none |
| 100 ms of delay | 483 | 107 → 92 | 57 → 58 | 55 → 51 | 17; 18; 6 |
| A zone cut off from its peers | 240 | 48 → 57 | 51 → 58 | 40 → 49 | 157; 140; 79 |

Except after the restart, all errors came in the first 4 s. The same through `rondo-client`, with its slowest request until 5 s after the fault. It had no error, and no run had a wrong answer.

| Fault | CAS p99 in runs 1; 2; 3 | Slowest request | Slowest, first version |
|---|---|---|---|
| SIGKILL | 129; 47; 42 | 221; 122; 111 | 109 |
| After its restart | 73; 63; 54 | 228; 237; 161 | 330 |
| SIGTERM | 95; 54; 43 | 256; 112; 92 | |
| SIGSTOP | 48; 56; 37 | 222; 187; 163 | 561 |
| 100 IOPS | 76; 84; 82 | 196; 249; 227 | 295 |
| 10 IOPS | 73; 61; 39 | 155; 164; 93 | 142 |
| Frozen file system | 42; 50; 33 | 116; 126; 127 | 315 |
| A quarter of its CPU | 60; 45; 139 | 176; 221; 287 | |
| Two zones apart | 128; 69; 47 | 326; 196; 124 | 338 |
| 100 ms of delay | 82; 51; 50 | 190; 118; 130 | 717 |
| A zone cut off | 38; 40; 34 | 215; 155; 147 | 281 |

**Misses.** The goal of no request over 100 ms is missed. Here even seconds without a fault often have one, and a hedge plus the recovery of a hot token takes about that long.
In run 3 the node with a quarter of its CPU took its clients back after 2 s, because it was prompt without them, and shed them again. At 100 IOPS, the second second is at 3 to 5 times normal
in two runs, until the node sheds. The second after a pause or a cut ends has a p99 of 80 to 190 ms. The rule that names the relay of a barrier was tightened after these runs.

### Causes and changes

Gains are from single runs between steps, unless they list several, and other work changed the engine meanwhile.

| Cause | Change | Gain |
|---|---|---|
| A slow node needed eight times the round trip of another peer, and a loaded one takes about 10 ms here. | Replicas exchange their own measurements (`HealthReport`), and each compares itself with a majority. A vote is awaited for two round trips and 2 ms, instead of three and 5. | Delay: 483 → 52 |
| A starved node looked like an overloaded one. | Its threads are late although its loops get under half a core each, and it has no more requests than its peers. | Stopped for 75 ms of every 100: 289 → 72 |
| Across a broken link, a replica fetched each outcome after a timeout, and recovered live transactions. | The third replica relays them. | 173 → 65 |
| It also missed the other end's barriers, and copied 3,769 ranges in a local run. | The relay starts the barriers. | 275 copies |
| A zone that was cut off took four timeouts to refuse each request, until gossip confirmed the cut. | It refuses at once after 2 s of silence. | 240 → 46 |
| `fsfreeze` blocks the loop that calls `io_submit`, and the monitor waited for that loop. | The monitor has its own thread, and shuts down that loop's sockets. | It sheds after 1.3 s; before, never. |
| After a freeze or a pause, the node proposed expired requests, which blocked their tokens for six timeouts. | It refuses them, and its queued writes when it sheds. An overdue ping marks a peer as lagging. | Slowest request of `rondo-client` after a freeze: 623 → 116 to 127. Errors under delay: 167 → 6 to 18. |
| A draining connection closed while it still held refusals. | It holds them for 250 ms after its last result, and then sends `Unprepared`. | SIGTERM: 392 errors → none in five runs |
| A cold node got a third of the requests. | A limit on each connection's requests in flight follows the node's latency. | 142; 127 → 56; 87; 58, in alternate restarts ([patch](patches/client-slow-start-switches.patch)) |

**Why `Unprepared`.** The Java driver ranks a busy node last after 200 ms without a response. Any other error lowers its count of requests in flight, and so attracts requests in the last round trip before the
close. After `Unprepared` it sends a `PREPARE`, and when the close fails that, it tries the next node even for a CAS.

`rondo-client` now also takes the less busy of two replicas, and a node that opens its port makes all others send an `UP` event. Neither was measured alone.

### Shedding without a fault

No node shed its clients in five runs of 30 s at or near the peak: through the driver, `rondo-client` and direct connections, and with all load on one node. One node did so twice without an injected
fault, for 1.1 s during the preload of a cold cluster and for 2.7 s while the hosts were contended in run 1. Neither failed a request. We did not establish whether its machine was starved then.

### Definite answers in overload

[`status-overload`](scripts/status-overload), once: 16,551 errors, all definite, and no `UnknownOutcomeException`. The slowest outcome took 180 s, and the audit was clean.

### What failed

- **Opening the port only after the catch-up** gave a better return: 82 → 96, 49 → 54 and 79 → 53, with no request over 270 ms, against up to 1,343 ms now. But a node of 2 cores then took 19 s until its first query.
  The code is in the history.
- **A slow start from 1,000 requests a second** failed `verify --scenario network --rate 3000`, whose clients name their coordinator: 486 requests were refused. It now needs a load that a cold node cannot carry. Above that load,
  such clients are still refused.
- **A slow start that began with the first load** made all three nodes of a new cluster refuse, with 18,103 errors. A node in slow start no longer counts toward the majority that lets another refuse.
- **Relaying barrier results** violates the simulator's rule that only a majority's replies permit one.
- **A session for each busy loop** left the node a thirteenth of 4 cores, not a quarter, since Linux divides the machine among sessions. The first version's figure for "a quarter" used that method.
- **Stalls of 250 ms after five minutes** were not in the nodes. They ended when the generator's heap was fixed in size.

## Dropping work

Reads that had timed out stayed in the row store's queue, and scans and queued statements outlived their connections. All are now dropped. That would still leave a
standing queue of one request timeout, so a token with four slow reads in a row moves to the scan threads; the two were not measured apart.

`scripts/GreedyClients.java` as of `82dea0a`, three nodes with one loop and 128 MiB of storage memory on 4 shared cores, one run each. Without a greedy client, the other reads have 1 and 22 ms.

| Greedy client | Other uncached reads, p50 and p99 in ms | Seconds of busy CPU after it left |
|---|---|---|
| The head of a queue with 60,000 deleted rows, 10,000 times | 1,607, 1,753 and 96% errors → 2, 307 and none | 32 → 2 |
| 40 counts of a million rows | 18, 68 → 21, 180 (40 samples) | 15 → under 1 |
| 2,000 reads of the columns of 300 tables | 2, 22 → 4, 29 | over 50 → under 1 |
