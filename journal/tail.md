# The tail of a slow, lost or returning node

## Problem

[At full size](time-at-full-size.md), a lost node's replica set had four times its CAS p99, and thirteen times when the node returned. The target is twice, with the stock Java driver, also while a node has half of its CPU time.

[`tail-faults`](scripts/tail-faults) puts one of three real nodes through these phases under the main job, and prints each second's latency beside each node's CPU time and events. A p99 is that of a whole phase, in ms.

## Result

A quiet machine, 4 cores a node, the cache of `bin/train`, 1 ms between zones, 50,000 ops/s and the default policy. `ca3ab367` and `59023ad0` alternated. No answer was wrong.

```sh
journal/scripts/tail-faults . OUT --cores 4 --generator-cores 12 --rate 50000 --warm-up 20 normal:7 half:6 down:10 return:24
```

| Phase | Before | After | Times normal |
|---|---|---|---|
| Normal | 5.8; 5.4; 5.0 | 5.5; 5.2; 4.9 | |
| Down | 8.5; 7.9; 8.6 | 8.6; 7.9; 9.0 | 1.6; 1.5; 1.8 |
| **The 24 s from its start** | 16.1; 15.7; 23.4 | 10.0; 9.1; 10.2 | 1.8; 1.8; **2.1** |
| The worst second of those | 94; 85; 112 | 28; 26; 30 | **5 to 6** |
| Half of its CPU time | 12.3; 11.3; 11.6 | 11.7; 11.5; 11.7 | **2.1; 2.2; 2.4** |
| Seconds from the peer port to the client port | 2.0; 2.2; 2.6 | 7.1; 6.6; 5.8 | |

Requests failed only at the kill: 123 to 159 on the node's connections, and up to 6 with `WriteTimeout` after a second. Those are CAS that equal one which the dead node had applied, and so [may be its copies](../docs/resends.md#the-check).

## Where a return's time went

All further figures are single runs on a busy shared machine, with 2 cores a node and 25,000 ops/s, where the normal p99 was 7 to 13. They show causes, not gains. We expected the cold node's clients to be the tail, but **most slow requests were those of the healthy nodes**.

| Cause | Evidence | Change | Effect |
|---|---|---|---|
| The node fetched the outcomes of each token that it was sent, before it knew that the watermark had passed it. | 1,600 fetches brought 15,000 outcomes that it could not apply. The peers read them from their journals within 0.3 s. | A source whose history has an earlier outcome of the token sends only the watermark. | The p99 of that second: 129 → 17 |
| Eight copies on each loop | The peers' median rose from 4 to 17 or more for 5 s. | Two, while it has load and a majority does not need it | A median of 5 to 7, for 7 s |
| The source kept each range's last chunk for 3 s. | Collector pauses of 52 to 86 ms | It keeps 32. | At most 30 ms |
| Reads probed the cold node, whose round trip was that of its last run. | Reads waited longer than writes. | A peer that serves no clients is asked last. | Not measured alone |
| Drivers connected during the catch-up. | Its writes took 20 to 130 ms for 5 s. | It opens its port when it has caught up and its compiler rests. | 10 to 60 ms for 2 s |

**Opening later, by itself, made the p99 worse**: 74 → 188 without the cache, and 27 → 121 with it, on a machine that had become busier. The peers then carry all clients during the catch-up. It pays only with the rows above.
It [was rejected once](sick-nodes.md#what-failed) for its 19 s until the first query. It now applies only beside busy replicas, and replaces the limit on requests in flight, which failed [pinned clients](bugs/K22-slow-start-refuses-pinned-clients.md).
That limit began at 10,000 requests a second on a node of 4 cores, so it never applied at full size. `verify --rate 4000` passes `kill`, `restart`, `reboot` and `catch-up` with the delay.

## Moving the Java driver

Its default policy takes the less busy of two random replicas. A node with twice the latency thus keeps about a fifth of the requests, and they are the p99. Its source shows few other ways:

| Option | Verdict |
|---|---|
| A `DOWN` event | Ignored while a connection is open |
| Its rule for a node that has just come up | Dead code: nothing records that time. |
| `REMOVED_NODE`, which closes connections gracefully | Changes the token map, so a third of the requests would miss their replicas. Not built. |
| Holding some requests, to look busy | Computed: 1% of all requests would wait 500 ms. |
| Refusals | Each waits for the slow node first. |
| **Closing the connections** | Moves everything, but [can fail a request](bugs/U320-errors-at-full-size.md). So it stays reserved for a node that is several times slower. |

A node that is stopped for 20 of every 40 ms closes them within 1.3 s. The median second then has a p99 of 12, and no local run had an error.

## What failed for half of the CPU time

The last three were measured on the machine of the result, without the cache, in three runs each. Its host withheld up to a third of the time in two of them.

- **Skipping a replica that is twice as slow, in `ReplicaFirstPolicy`** (`45b0df2f`). The slow node's share fell from 19% to 8%, and the p99 to 1.3 times normal. But one collector pause moved all load to a single node for a second,
  and a killed node kept its good mean: 997 requests failed instead of about 120.
- **The same with guards against both** (`264bcec2`). The share halved, but the p99 without a fault was 19 to 69, against 5 to 12 for the default policy on a cluster beside it. We did not separate the rule from the rest of that policy, or from the generator's load. It was removed.
- **Shedding at half again the peers' latency** ([patch](patches/half-of-the-cpu-time.patch)). On the quiet host the median second fell from 10.5 to 6.5, which meets the target. On the busy one the node shed and returned three or four times in 20 s,
  held requests for 250 ms each time, and gained nothing. Noisy hosts are the case for which it is meant.
- **Scheduler slices of 0.3 ms** for the loops and the journal (the same patch): 10.6 against a normal 4.3. The node uses nearly all of its half, so it is rarely entitled to preempt.

## What stands in the way

- **The driver's choice.** A node with half of its CPU time keeps a fifth of the requests, and only a close takes them away.
- **A cold client path.** The first clients still meet code that is not compiled, since only requests warm it. That is the worst second, with the first contact, in which each peer answers 4,096 restart notices at once.
- **Deoptimization on the healthy nodes.** Without the cache of `bin/train`, a cluster's first failure and return take new branches in hot methods: the return's p99 was 59, and 18 at the next one.
- **Load.** At twice the rate for each core, the two remaining nodes have 3.6 times the normal p99, and 5.7 times during the return, without an error. A source spends about 14 µs on each outcome that it reads from its journal.
- **A resumed node** fetches and recovers what its sockets dropped. Its peers had a p99 of 90 to 180 for one or two seconds.
- **A second slow replica.** While one is down, every commit needs both others. On 36 machines (`e3ccefb8`), the lost node's set had 91 while it was down and 83 after its start, against 29 to 45 before and 23 elsewhere. The slowest of all machines was in that set.
