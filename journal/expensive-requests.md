# Expensive requests

The goal: beside any greedy client, the main job at half of its peak has no error and a CAS p99 within twice the normal one, and the CPU is idle 1 s after that client leaves.
The errors are gone, and the p99 is tens of milliseconds instead of seconds. **The factor of two is missed in 25 of 54 measurements**, and the greedy clients pay heavily.

## Method

`scripts/greedy-clients` runs each case of `scripts/GreedyClients.java` for 10 s beside the main job, both through the stock Java driver; three cases use plain sockets. "Normal" is the 3 s before. The p99 covers
the whole case, with its onset and the second after it.

Two set-ups failed. On nodes of one core, the JIT compiler, the collector and compactions alone gave a normal p99 of 13 to 280 ms. On separate machines, both clients shared one saturated
network tunnel, and normal was 45 ms; `large-values` caused 391 errors there, before the last change below. The final runs have three nodes of 2 pinned cores on a machine with other work, 1 ms between zones,
and 110,000 ops/s. The peak was 220,000, and 246,000 in the final build. Two intervals without a greedy client can differ by a factor of four, so single ratios mean little.

## Results

CAS p99 in ms, normal → greedy, in three runs on one warm cluster. The main job had no error and no wrong answer in any. "Before" is one run of `82dea0a` on nodes of one core at 28,000 ops/s, which had 182,000 errors,
and ended when the greedy driver could no longer connect. Its cases ran into each other's backlog.

| Case | Clients | Before | Now | CPU afterwards |
|---|---|---|---|---|
| `snapshots` | 60 clients, `IN` of 20 partitions of 100 KB | 5,700 | 9 → 19; 52 → 19; 18 → 32 | 27; 17 |
| `queue-head` | 1,000 reads a second behind 60,000 deleted rows | backlog | 10 → 12; 13 → 18; 15 → 19 | 24; 16 |
| `partitions` | 3,000 readers of 1 MB | 7,200 | 7 → 18; 11 → 21; 16 → 25 | 25; 16 |
| `json` | 2,000 readers of 4 MB | 4,100 | 8 → 16; 15 → 43; 31 → 27 | 18; 17 |
| `scans` | 20 counts of 100,000 rows | 6,700 | 6 → 8; 18 → 37; 28 → 21 | 20; 13 |
| `schema` | 500 readers of 9,000 columns | 508 | 6 → 10; 24 → 50; 18 → 63 | 5 |
| `export` | 20 paged scans | 664 | 6 → 13; 24 → 23; 18 → 15 | 13 |
| `aggregates` | 50 over 40,000 rows | 5,800 | 7 → 12; 20 → 20; 10 → 18 | 6 |
| `filtering` | 50 over 40,000 rows | 7,500 | 11 → 12; 24 → 34; 10 → 66 | 5 |
| `large-in` | 50 with 500 partitions | 770 | 17 → 35; 11 → 22; 13 → 27 | 46; 16 |
| `collections` | 50 update sets of 20,000 | 3,900 | 9 → 20; 8 → 41; 29 → 64 | 8 |
| `large-values` | 30 write 1 MB | 1,700 | 8 → 20; 10 → 73; 19 → 21 | 7 |
| `long-batches` | 30 of 2,000 rows | 7,000 | 9 → 52; 14 → 61; 10 → 52 | 7 |
| `wide-batches` | 30 of 500 partitions | 5,800 | 10 → 17; 15 → 25; 10 → 20 | 14 |
| `prepares` | 200 connections |  | 43 → 17; 18 → 18; 17 → 15 | 6 |
| `ddl` | 10 create and drop tables |  | 20 → 82; 12 → 31; 10 → 54 | 5 |
| `slow-readers` | 20 with 1 GB of results each |  | 11 → 15; 11 → 60; 10 → 45 | 6 |
| `connections` | 200 reconnect |  | 9 → 10; 12 → 47; 108 → 24 | 4 |

The last column is the percentage of one core that a node uses from 1 to 2 s after the clients leave, without the main job, in one pass just after a restart, and for some cases in a second one at the end.
Without any client it was 16 in that second pass.

With TLS, on nodes of one core at 44,000 ops/s, `connections` gave 77 → 42; 11 → 38; 12 → 31, and `wrong-password` 52 → 84; 106 → 32; 173 → 211, without errors. The latter gave 19 → 786 before hashes ran in slices.
Only one to three hashes finished in those 10 s, which could fail a first login, so a hash now keeps a quarter of a core. That last change was not measured.

**The cost.** These cases offer far more than their share, so most of their own requests end in `Overloaded` or the driver's timeout of 2 s. No scan of `scans` or `export` finished, and only 15 to 20 of the reads of `large-in`. Ordinary noise keeps the
backoff high, so reads got 1 to 6% of the CPU time, not the nominal 15%. One client alone (`one-page`) gets a page of 5,000 partitions in 0.6 s, against 28 ms on the idle cluster.
A backoff that ignores the stalls which expensive requests did not cause is the next thing to try.

## Design

| Option | Result |
|---|---|
| Thread priorities | Not built. A starved thread delays every safepoint, and [earlier trials](hot-path.md) made the p99 worse. |
| A fixed share of the CPU | Not built. It would slow a bulk load on an idle cluster. |
| Predicting the cost by statement | Not built. One player's huge inventory would queue everybody's reads of that statement, so the prediction is by statement and token. |
| Slices, and a share that falls with the rate of cheap requests | Chosen |

The steps, each from one run, and with other changes to the engine between them:

| Step | Effect on the main job's p99 (ms) |
|---|---|
| Jobs, slices and the share (one core, 28,000 ops/s) | `aggregates` 5,800 → 146, `filtering` 7,500 → 279, `json` 4,100 → 553. Almost nothing for `snapshots`. |
| The row store reads in slices too, scans fetch 1 ms of work at a time, and the cache keeps the first row of a large page (the same) | `aggregates` → 81, `scans` 1,860 → 82, `snapshots` 4,900 → 187 |
| The loop no longer visits each row, and stalls lower the share (one core, 41,000 ops/s) | `aggregates` → 64, `large-in` 5,200 → 786, `large-values` 7,000 → 289 |
| Work on the loops counts three times (two cores) | The worst of the first two seconds: `large-values` 272 → 14, `wide-batches` 171 → 15. The earlier run also attached a profiler then. |

Wrong guesses: that estimates would do without feedback, and that a large read no longer costs the loop anything once another thread builds the result. Summing the sizes of 40,000 rows,
which five places did, took 3.4% of a node. `ReadCommand` computed its tokens anew in each call, which took 7.7%.

## What remains

- A transaction executes without interruption. That is the miss of `long-batches`, and probably of `large-in`, whose snapshot of 500 tokens is a transaction.
- Nothing predicts the first writes to large rows, so the first second of `collections` is slow.
- A `DROP` restarts all requests in flight, and each loop decodes the schema itself. The main job's driver also reads the schema again. These were not measured apart.
- Accepting and closing connections, and decoding a request that is then refused, are not throttled.
