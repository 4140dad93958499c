# The load generator

## Problem

The generator must offer 500,000 operations a second through the stock Java driver from about 12 cores, which is 24 µs of
CPU each. It must check every answer, and it must not add to the latency that it reports.

## Threads

A session has one I/O thread, and its worker creates, sends and checks requests on that thread. Response handlers are
queued behind the socket read, so the requests that follow a burst of responses share one flush. No other design was
built.

The figures below are against a throwaway in-memory server that gave correct answers: three nodes, token-aware routing,
100,000 players, the default mix, JDK 25, 32 vCPUs. They are single runs of 5 or 6 s after 8 to 12 s of warm-up, on a
machine with other work (load average 8 to 21), so the tails are pessimistic.

| Load | ops/s | Generator CPU, µs/op | p50 / p99, ms |
|---|---|---|---|
| 1 session, 256 in flight | 178,000 | 6.2 | 1.0 / 3.3 |
| The same through `rondo-client` | 87,000 | 13.0 | 1.7 / 6.7 |
| 4 sessions, 1,024 in flight | 599,000 | 10.9 | 1.2 / 4.2 |
| 6 sessions, open loop | 500,000 | 12.6 | 0.13 / 61 (p99 below 2 in 9 of the last 15 seconds) |
| 1 session, open loop | 20,000 | 45 | 0.14 / 1.0 |
| 1 in flight | 6,200 | 77 | 0.13 / 0.43 |

At low rates the cost is thread wake-ups, not work.

## The collector

The first guess was ZGC with a large maximum heap. It was 15 times slower than expected, in alternating phases of 40,000 and
700,000 operations a second. The slow phases were those in which the heap grew: ZGC's first cycles start at 10%, 20% and 30% of the
maximum heap, and the first touch of a page is very slow on this virtual machine. A soft maximum fixed it and still lets a
large key space grow the heap.

| 4 sessions, 1,024 in flight | ops/s | µs/op | p99, ms |
|---|---|---|---|
| ZGC, 30 GB maximum | 36,000 and 196,000 | 102 and 20 | 68 and 32 |
| **ZGC, soft maximum** (1 GB in this run) | 599,000 | 10.9 | 4.2 |
| Parallel, 512 MB young generation | 695,000 | 5.9 | 17 |
| Shenandoah, 2 GB, huge pages | 892,000 | 5.4 | 1.8 |

Shenandoah won the closed loop. In the open loop at 500,000 with a soft maximum it cost 21 µs against ZGC's 12.6 and had a
worse tail, and some JDK builds lack it, so the launcher uses ZGC.

## Pacing and write coalescing

A Netty NIO loop rounds timers to milliseconds, so one pacer thread parks until the next due time and wakes the worker.
Parking and two wake-ups take over 100 µs. Spinning would take a core, so requests may leave up to 200 µs early
and are then timed from when they left. At 20,000 a second the send lag has a median of 0 and a p99 of 0.14 ms.

The driver's coalescer was suspected of adding up to a millisecond, because it reschedules itself on such a timer. It
does so only when another thread enqueues a write during a flush, which cannot happen here. With the interval at its
default and at 0, p50 was 0.14 and 0.15 ms and p99 1.0 and 1.2 ms: no measurable cost, so the default stays. An application
that sends from its own threads was not measured.

## Direct connections

Against real nodes, the driver made two cores of generator the limit of six cores of nodes. `--direct` lets the driver open each connection, so TLS and login exist once, and
then replaces its handlers. It needs no query plan, timer or result set for each request, and the requests of a burst share one buffer.

| Two sessions on two cores, 2,000 in flight | ops/s | Generator CPU, µs/op |
|---|---|---|
| The driver, one run | 105,000 | 16.8 |
| Direct, three runs on the same cluster | 220,000; 184,000; 198,000 | 5.4; 6.1; 6.1 |

The cost for each socket write remains: an open loop at 75,000 ops/s took 15 µs, and 768 connections with TLS about 30. More than three nodes were not measured.

## Stalls that the generator causes

Each open-loop run of `bin/benchmark` had one stall of about 110 ms, and the first guess was a node's collector. On nodes of 2 cores, the driver saw 220 ms in the first measured second, with a send lag of 160 ms,
while [no iteration or commit](around-the-engine.md#the-tail) of a node took 25 ms. Six seconds had not warmed up the generator. With 20 to 24 s, at 50,000 ops/s, the longest requests were, in ms:

| | First second | About 30 s after connecting |
|---|---|---|
| Unchanged | 32; 45; 51 | 61; 30; 59 |
| The warm-up runs the same branches as the measurement | 41; 19; 54 | 152; 56; 54 |
| No heartbeats, and `--server-pids` instead of the metrics | 38; 22; 23 | 17; 13; 14 |
| Both | 10; 10; 9 | 22; 13; 16 |

The driver sends its first heartbeat after 30 s. That probably makes the generator recompile its codecs, but was not profiled. The experiment `rates` now has no heartbeats, and warms up for 20 s.
Reading the metrics still costs the first second about 15 ms, on a side that is unknown. One more reading during the warm-up did not help (31; 24; 18 against 24; 29), and was reverted.

## Checking plain writes

Concurrent plain writes have no order that a client can know.

| Option | Why not |
|---|---|
| Record the history and check it afterwards | Memory grows with the run. `verify` does this. |
| One write in flight for each row | Changes the workload: at 500,000 a second and 5 ms, the hottest player would need about 40 in flight on 20 rows. |
| Compare with the start of the oldest write in flight anywhere | One slow request blinds the check for all rows. |
| **Generations** | Chosen. |

A row's generation advances only when it has no write in flight, so generations are ordered in real time. That takes 8 bytes a row and
one atomic update. Writes with an unknown outcome are exempt for good, because they can take effect later.

Another generator's value is never stale, which hid a lost write whenever the row fell back to a value of an earlier run.
Ordering runs by wall clock would be unsound, so writers that end with no unknown write record their ID in a table.
