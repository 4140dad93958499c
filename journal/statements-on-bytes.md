# Statements on bytes

In 0.4.0, the path between a client's socket and the engine allocated half of the bytes of an operation. The goal was 2 µs and 200 bytes.
It ended at about 3.2 µs and 1,300 bytes: a miss.

## Method

`scripts/profile_statements.py` samples a local cluster with async-profiler 4.1 while `rondo bench` runs at peak with 1,024 clients. There were
three nodes of two pinned CPUs, 50,000 players and no injected delay. Each figure is one run on a shared machine, and runs of one
build differed by a quarter. The engine changed between the builds, so only the stages below are comparable, not throughput.

## Prepared statements

| Stage, for each operation of the main job | 0.4.0 | Views, reuse and own codec | And the key of a single row in one pass |
|---|---|---|---|
| Frames | 0.96 µs, 505 bytes | 0.21, 61 | 0.21, 36 |
| Binding and results | 2.34, 2,726 | 1.91, 1,045 | 2.04, 949 |
| Routing | 0.56, 112 | 0.36, 71 | 0.39, 80 |
| Commands | 0.78, 728 | 0.61, 224 | 0.56, 241 |
| **Sum** | **4.6, 4,070** | **3.1, 1,400** | **3.2, 1,310** |

The decoding of values and the copy into the response, about 0.3 µs and 230 bytes, moved from the first stage to the second. The engine's share fell by
17% between the first two runs with almost the same code, so part of the gain is noise, or a cleaner cache.

Allocation is nearly exact in the `main` of `StatementAllocationTest`, whose in-memory database is included. Values have 200 bytes.

| Bytes for one | 0.4.0 | Views, reuse and own codec | And the key in one pass |
|---|---|---|---|
| Point read | 2,620 | 1,268 | 1,044 |
| Slice of 20 rows | 14,442 | 2,450 | 2,419 |
| Write | 3,843 | 1,787 | 1,587 |
| CAS | 4,371 | 2,059 | 1,859 |

There, with everything in the cache, CPU time fell by only 5 to 13%, which is within the noise. The guess that allocation was the cost was wrong.
The remaining profile is flat: no method has more than 0.13 µs, and the largest are first loads of memory that another core wrote.
About 330 of the remaining bytes are three copies of each written value: the bound value, the command and the new row.

## Other requests

| All four stages | 0.4.0 | Now |
|---|---|---|
| Trade | 12.8 µs, 8,130 bytes | 9.3, 4,590 |
| Unprepared statement (second stage only) | 18.2, 15,500 | 6.4, 4,660 |

Caching each table's layout gained no time for unprepared statements (18.7 µs). `StatementTemplate` did: it replaces the constants by
markers, so the plan is shared. Half of the rest is ANTLR's lexer, which was kept so that the lexical rules exist once. Text batches, statements
with a request ID and those with constants inside expressions are still planned each time.

Unpinned runs without a counterpart from 0.4.0: these stages take 41 of 281 µs in the `batch` workload, 39 of 750 for values of 100 KB, 9 of 110
for a purchase, and 2.2 of 9.3 for a claim of a drop. Precomputing the properties of a batch's statements cut its binding from 32 to 19 KB.

## Not kept

| Trial | Result |
|---|---|
| BoringSSL in place of the JDK's TLS (`patches/boringssl.patch`), with 256 connections a node and request IDs | TLS and its writes took 20.2 µs against 21.5, in a run whose engine was also 5% faster, and 430 bytes against 3,400. `send` alone is 12 to 13 µs, since each connection has about one request in flight. That is too little for another native library. |
| Draining tasks in batches of 32, with passes that load their data first (`patches/task-prefetch.patch`) | Statements and the loop cost 0.42 and 0.41 of the engine's time, against 0.40 without it. |

## Not built

- **One queue element for many hand-offs.** Wake-ups are already shared by an iteration, and the enqueues cost 0.13 µs.
- **A shorter command.** A write of 200 bytes is 256, and could be about 218. That is 46 of 700 journaled bytes for each operation, for a second format
  that the rolling upgrade and old journals would keep beside the first. `CommandCompatibilityTest` pins the one format to 0.4.0.
- **Writes without a read.** An `UPDATE` must keep the row marker, so it needs either the row or deltas in the row store. An `INSERT` of every column seems safe, but
  is not: it can be proposed before an `ALTER TABLE ADD` and be ordered after a write of the new column, which it would erase. It needs a barrier on
  every range as part of that statement. Deletions of rows read nothing, as before.
