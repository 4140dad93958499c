# Hot tokens

## Problem

With 5,000 clients on one row, the decrement reached 66,000 to 77,000 a second at a p99 above 110 ms. The main job's p99 rose
from 5.5 ms to 85 ms beside it, and to 279 ms beside the purchase.

Unless stated, figures are from 3 nodes of 4 cores with 1 ms between zones, the main job at 20,000 ops/s, and a machine that
other work shared. Variants were switched in a running cluster every 5 s, and a p99 is the median of those seconds. The same
variant differs by 15% between phases.

## Where the time went

- **The benchmark.** The drop's key was 0, like that of the main job's busiest player, and equal keys have one token in all
  tables. That player's writes stood in the drop's queue, so the main job's p99 equalled the drop's. With another key, the
  unchanged server gives 40 ms (decrement) and 45 ms (purchase) on an idle machine. An earlier guess, that the generator was
  short of cores, explained only the runs with a high send lag. The two jobs share no connection.
- **Batches of 1,024 commands on every replica**, at 15 µs each, blocked the token's event loop. A third of that was the lookup
  of each new request ID in RocksDB's Bloom filters and the row cache. Sorting the spans in a `TreeSet` took a tenth.
- **Recovery took the queue for a failure.** Six queued batches last longer than the 10 ms timeout, so waiters fetched outcomes
  and executed the batches again as substitutes: a fifth of the loops' time in the purchase. A waiter now leaves committed
  transactions alone while its token advances. By itself this changed nothing measurable in the decrement.

## Batch size

| Commands in a batch | Decrements a second | Main job's p99 (ms) | Commands in a batch | Purchases a second | Main job's p99 (ms) |
|---|---|---|---|---|---|
| 256 | 90,000 | 14 | 32 | 19,600 | 11 |
| 384 | 102,000 | 18 | 64 | 23,000 | 15 |
| 512 | 110,000 | 19 | 128 | 26,000 | 24 |
| 1,024 | 86,000 | 27 | 256 | 29,000 | 50 |

Each batch adds a message delay to the chain, so the best size grows with the network distance. A batch therefore gets one round
trip of estimated processor time. The first version used the failure detector's base round trip, which follows a steady load:
larger batches raised it, and it raised the batches, to a main-job p99 of 36 ms in the purchase. It now uses a minimum over 5 to 10 s.

One transaction in flight for each coordinator instead of two gave 71,000 a second at 12 ms, no better than smaller batches.

With 44 purchases in a batch the drop fell below 20,000 a second, so it has 67. On an idle machine that gives 22,300 a second and a
main-job p99 of 20 ms, against 32,000 and 36 ms with the inflated batches.

## Prefetch

Small batches pay only if a link of the chain is short, and a link began with the read of all its keys. The coordinator now reads
them during the vote, on a reader thread, and updates them with the outcomes that it applies meanwhile. By itself, at 256
commands: 65,000 → 90,000 decrements a second.

## Executing once, or on every replica

| Design | Decrements a second | Main job's p99 (ms) |
|---|---|---|
| Every replica executes, with no other change (`7e2c7fe`; idle machine) | 65,000 to 67,000 | 40 to 84 |
| Every replica starts to execute, with bounded batches and the prefetch | 87,000 (others: 90,000); later 138,000 (133,000) | 16.5 (14); 16 (15) |
| **Once, unless the batch takes less than a message delay** (`4fe7fa8`; idle machine) | 116,000 to 123,000 | 11 to 18 |

The second row is `4fe7fa8` with `REPLICA_MICROS_PER_COMMAND` at 0; the figures in parentheses are the chosen design in adjacent
phases. It is no slower, because the coordinator's `Apply` usually arrives while the replica still reads, but it wastes that
read on the loop that other tokens share. Small batches and distant replicas still execute everywhere, which saves a message delay a link.

## Batching at each replica, or forwarding to one

Commit `5cbfa32` forwards the commands of a token with eight waiting requests to its first live replica. `8d251f0` reverts it.

| Case | At each replica | Forwarded |
|---|---|---|
| Decrements a second, 5,000 clients | 130,000; 136,000; 132,000 | 112,000; 125,000 |
| The main job's p99 meanwhile (ms) | 15; 15; 15 | 13; 11 |
| Purchases a second, 44 in a batch | 19,500; 16,000 | 12,900 |
| The main job's p99 meanwhile (ms) | 21; 30 | 14 |
| Decrements a second, 500 clients | 46,000, 87% on the fast path | 63,000, 100% |
| Read then CAS, units sold a second | 83 | 69 |

A single coordinator never conflicts with itself, so it wins while the queue is short, and it leaves two nodes' loops to other
tokens. With a long queue its one loop is the limit. Its failure decided the matter: a forwarded command without an answer may
have been applied, so every client of the other nodes would get an indefinite timeout for the failure of a node that it never
contacted. That follows from the design and was not measured.

## Tried and dropped

Executing a batch in slices of 48 commands, with a loop iteration between them, moved the main job's p99 from 15 to 14 ms and cost
15% of the throughput. Proposing the next batch in a later iteration changed nothing. Neither did unpinning the event loops, in a noisy run.

## What remains

A closed loop of purchases keeps a node's four cores 85 to 90% busy. The event loops then spend 20 to 36% of the time runnable but
waiting for a CPU, and the journal's thread 33 to 43%, behind the row writer, RocksDB's flushes and each other. Smaller batches
barely help there. Next to try: less processor time for each purchase. Each of a node's loops journals the whole definition and
the whole outcome of a batch, where one copy for the node would do.

## A buyer's range without a majority

The coordinator could invalidate its transaction only before it had sent `Accept`. With three coordinators on one token, a fifth of
the purchases took the slow path. Such a transaction could be neither committed nor recovered without the buyer's range, so it
blocked the hot token until the range returned. Only the coordinator counts the votes and the acceptances of ballot zero, so once it
stops, it knows that they decided nothing. It then needs promises from one token's majority, to rule out a commit by a recovery.

Two cases still block the hot token until the range returns, because the transaction may be committed: its coordinator fails too,
or it is committed and no surviving replica can produce the buyer's rows.

## 50,000 clients

An earlier run had 49,000 errors of unrecorded cause. Now all decrements are served, with a p99 of 0.8 s. At 31,000 purchases a
second, 50,000 clients would wait 1.6 s. A request that has not started after 1 s gets `Overloaded`, which is definite, and on 3 nodes nothing times out.
On 12 cold nodes of one core and a busy machine, 0.5% of the purchases timed out in the driver. That was not diagnosed.

## Twelve nodes after the changes to contention

`82a6ace` and then release 0.2.0 on an idle machine, one run each after the same 54 s of other drops: 90,900 against 67,000 decrements a second, and 20,800 against
16,100 purchases. Only the former had the ahead-of-time cache. Both are below the 104,000 and 22,900 of an earlier day. Beside other work, `82a6ace` reached 75,500 and 17,700. The stall after
a buyer's range fails was 169 and 192 ms there, against 65 and 48 earlier on an idle machine; the delay of 30 ms before abandoning is part of that.
