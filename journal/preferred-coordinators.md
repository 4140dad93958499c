# One queue in the cluster for contended tokens

## Problem

Each coordinator batched its own contended commands, so a chain had a transaction of every node, and contention cost more as the cluster grew (K9, K10, K16).
`ConflictScheduler` switched between modes at 170 tokens, 470 tokens and 32 commands.

## Design

- `ContentionDetector` examines the last 512 unanswered commands of an engine. Older ones are ignored, or any long backlog would connect all tokens and move a large cluster's trades to one loop.
- Contended tokens of one command form a group. Its commands go to one voter of its lowest token, whose results return its own hints. A command moves on only to a lower token, so it cannot circulate.
- A forwarded command is bound to one incarnation of the receiver, which recognizes repetitions by sequence. The sender binds it only to a node that has just responded.
- Single-token commands are never forwarded, because replicas execute their chain without messages.

Not built: granting turns to coordinators. That needs no deduplication, but the chain keeps one link for each node. Nor one queue for all groups, which would be a leader.

The losing design, with its `BatchQueues` and `ContentionGroups`, is in the history at `163f212f`. The first prototype is there too, as a patch.
One of that prototype's failed tests looked like a lost write. A trace showed that the write was applied, and that a concurrent one was ordered after it.

## Comparison

Real nodes, 1 ms apart, shared 4 CPUs with the generator. The machine's speed varied twofold, and each cell is one run of a few seconds. Errors are in brackets.

| Twelve nodes with the C1 compiler alone | Before | After |
|---|---|---|
| Trades a second, 200 players, 600 clients | 966 (44) | 3,728 |
| Purchases a second, 2,000 clients | 2,917 (1,162) | 6,047 |
| Successes of three bursts of 2,000 among 200 players | 1,008; 962; 983 | 1,515; 1,161; 2,000 |
| Their recoveries | 0; 20; 12 | 30; 0; 0 |

With both compilers, those twelve nodes never became warm, and both designs collapsed to about 200 trades a second. Four bursts on such a cluster gave 183, 231, 551 and 1,149 successes before. They gave **101, 133, 163 and 363** afterwards, with hints of 500 ms and on a busier machine.

| Three nodes, [`trade-contention`](scripts/trade-contention): players, clients | Before | The last 128 commands | The last 512 (chosen) |
|---|---|---|---|
| 900, 300 | 8,585 | 13,758 | |
| 900, 6,000 | 8,661; 10,090 | 13,286 (2,191); 6,546 (4,378); 10,060 (1,031) | 16,513; 20,200 |
| 2,000, 6,000 | | 11,537 | **11,406 (559)** |
| 20, 300 | 20,404 | 19,479 | |
| 200, 3,000 | 17,051 | 21,486 | |
| 20,000 Zipf, 3,000 | 13,113; 15,231 | 14,435 | |
| 100,000, 6,000 | 3,622 (2,878); 4,836 (1,821) | 4,601 (4,304) | |

Errors remain where only part of the tokens count as contended. We infer that single commands then wait behind batches, and that the clients collect in their backlog. The last row was not diagnosed.

Simulated, on six nodes at 200 commands a second, the failures of 800 after the first 2 s:

| Round trip | Drop, before | After | Trades among 20 players, before | After |
|---|---|---|---|---|
| 150 ms | 0 | 0 | 509 | 0 |
| 300 ms | 519 | 3 | 800 | 192 |

## Steps that mattered

| Step | Gain by itself, simulated |
|---|---|
| A busy coordinator stays preferred unless it is 50 ms slower; its reported queue delays recoveries; an invalidated batch is confirmed on few tokens, not all (together) | Zipf: 4,800 commands a second with 3,278 failures → 11,700 with none |
| Hints last 1.5 s, not 500 ms. On slow nodes they had expired before the results renewed them. | 678 → 1,153 a second |
| A responding coordinator gets 100 ms more before a recovery. A deferred vote had outlasted that delay. | No recovery in `burstOnManyNodesSucceedsWithoutARecovery`, which had one |
| Not kept: a batch that has waited marks all its tokens | At most 10% |

Not measured alone: batches that grow with the queue's wait, counting a repeated token once, passing over cold voters, and taking the incarnation from pongs.

## Cost

- Commands without a request ID time out if their preferred coordinator fails ([U129](bugs/U129-preferred-coordinator-fails.md)).
- A group has the capacity of one event loop. It stays a group while it has a backlog, although single commands on a few thousand tokens might be faster on many cores. That was not measured.
- The sender learns of large rows from the results, but `CostPredictor` learns nothing of a forwarded command.
- `verify --scenario resize` on 3 saturated cores left 24, 19, 47 and 3 requests unserved in versions before the last steps, against 2, 0 and 46 before forwarding. All passed. A further run with seed 3 failed with 339.
