# Sick nodes and greedy clients

## Problem

A dead node cost little, but one slow disk or link set the tail of the whole cluster. Both fast paths need the coordinator's own sync, a
proposal with one no waited for the slowest vote, and a node with a frozen disk kept its clients.

## Changes

1. **The slow path around a slow voter.** A vote that takes 5 ms longer than three round trips to a majority is not awaited, the coordinator's own included.
   No safety rule changed: an `Accept` always needed only the durable votes of some majority.
2. **Shedding.** A node cannot tell its own slowness from that of all its peers, so the peers judge, and attach `Outlier` to their pongs. Every responding
   replica must agree, so two slow replicas of a range both keep their clients. `Unavailable` is the only error that the Java, Python and Node.js drivers all send to another node.
3. **Held refusals.** The Java driver prefers the replica with fewer requests in flight, so a draining node that refused at once attracted requests just before it closed.
   It now holds them until the connection is quiet, for at most 50 ms.

## Measurements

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

## Rejected, and wrong guesses

- **Shedding a node that is short of CPU** was rejected on paper. To its peers it looks like one that its own clients overload, and that load would move from node to node.
- **A slow start by refusals** was rejected on paper too, because it fails clients that name the returned node.
- **Isolation by gossip alone** took 5 s, at a p99 of 230 ms. The silence of the other replicas now counts too.
- **Measuring an outlier again with each report** made two replicas ping each other forever, in 1 of 3,000 seeds. Without that, idle engines repeated stale reports. A report now
  needs a recent ping, and only the host's periodic check sends a new one.

## Dropping work

Reads that had timed out stayed in the row store's queue, and scans and queued statements outlived their connections. All are now dropped. That would still leave a
standing queue of one request timeout, so a token with four slow reads in a row moves to the scan threads; the two were not measured apart.

`scripts/GreedyClients.java` as of `82dea0a`, three nodes with one loop and 128 MiB of storage memory on 4 shared cores, one run each. Without a greedy client, the other reads have 1 and 22 ms.

| Greedy client | Other uncached reads, p50 and p99 in ms | Seconds of busy CPU after it left |
|---|---|---|
| The head of a queue with 60,000 deleted rows, 10,000 times | 1,607, 1,753 and 96% errors → 2, 307 and none | 32 → 2 |
| 40 counts of a million rows | 18, 68 → 21, 180 (40 samples) | 15 → under 1 |
| 2,000 reads of the columns of 300 tables | 2, 22 → 4, 29 | over 50 → under 1 |
