# The roofline of the main job

## Problem

Tuning between the tag `baseline` and 0.4.0 left the main job at about 50 µs of CPU time for an operation, summed over three nodes, and at 220,000 operations a second on 12 cores. Was that the protocol or its
implementation? A model's review of 0.4.0 made the measurements of this entry.

## The floor

[`scripts/floor`](scripts/floor) sends the same messages and makes the same syncs, with no allocation. It has no CQL, conflicts, recovery, barriers or stored rows, has its own client, and checks no answer.
One core a node, three runs:

| Variant | CPU at peak (µs) | Peak, thousand ops/s | CPU at 20,000 ops/s (µs) | CAS p99 there (ms) |
|---|---|---|---|---|
| epoll and a journal thread | 5.5 | 510 | 91 | 5 to 20 |
| epoll; the loop submits direct synchronous writes by io_uring | 4.5 to 5.2 | 460 to 630 | 78 | 4 to 7 |
| The same by Linux AIO (one run) | 4.3 | 660 | 76 | 7 |
| Sockets on the ring too | 4.1 | 650 to 720 | 80 | 3.3 to 5.0 |
| And busy polling | 4.2 | 690 to 750 | 150 | 2.5 to 3.6 |

With 64 client connections a node instead of 4 the floor is 11.5 µs, and with 256 it is 17 to 20.

## Where 0.4.0 spent the rest

With no sync, no read probe, no commit record, no write to RocksDB, 64 ranges and the cheapest collector, an operation still cost 32.5 µs of 65.6. So the cost was the representation.

| Stage, two loops at peak | µs |
|---|---|
| Coordinator, votes, apply, probes, barriers and the peer codec | 24.9 |
| Row cache, overlay, row writer and flushes | 15.5 |
| Journal | 6.9 |
| Sockets, Netty and wake-ups | 6.8 |
| CQL | 6.8 |
| Routing, collector and JIT | 3.2 |

At 70% of peak a CAS mostly waited for a CPU, which the loop shared with the journal thread, row batches, flushes and compactions.

## Choice

Keep the protocol's rules and RocksDB's files, and rebuild four parts: [the engine's memory](flat-engine.md), the row store's write path, the journal's writes, and statement execution.

Measured and not worth it alone: read leases (at most 14%), dropping the quorum commit record (no CPU gain), a file format of our own (0.7 µs a row), BlobDB (more CPU, twice the space),
steering connections to loops (1 µs with two loops), and busy polling. The code of those trials was not kept.
