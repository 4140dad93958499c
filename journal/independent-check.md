# The independent check

A reviewer who wrote none of the code read the changes to the engine and to every existing test from `7dc2a8e` (0.2.0) to `82a6ace`, and checked
the promises on real clusters at `7601073` and `82a6ace`. No answer to 2,616,832 requests was wrong. The [check of 0.2.0](#the-check-of-020) is at the end.

## Method

The recorder is the stock Python driver 3.29.3 with default settings, in three processes. The load is open-loop: 1,200 requests per
second, a simultaneous burst of 300 on the hot rows every 2 s, and follow-up reads and retries, about 1,500 per second in all. Nodes and clients
shared 8 CPUs. Each node had two event loops, a heap of 2 GB and no ahead-of-time cache.
About half of the requests name their
coordinator. Some writes go to two nodes, are resent, or race with their status query. At the end, every unresolved ID and a tenth of
the others are queried on each of their partitions and sent again, and the final state is read through every node. The checker shares
no code with `rondo-verify`, and is not part of the repository.

| Promise | Check |
|---|---|
| P1, P2, P4, plain and conditional writes on one row | Linearizability of registers with unique values, including hot rows that share a token; one winner for each expected value; a failed condition was false; a read returns the rows that it named |
| Atomic, strictly serializable transactions and `SELECT … IN` | No cycle of version and real-time dependencies over 40 accounts; every observed balance equals the replay |
| P3; a request applies once and repeats its first result | All results and statuses of an ID agree, on every partition; every ID resolves; nothing aborted is seen; each read of a hot stock lies within its bounds |
| Trades; deleted rows never return | Every snapshot has all coins and each item once; the final state equals the applied trades |
| Expired cells never return | No read sees a cell after a read that saw it expired |
| Definite errors | A write that got only `Unavailable` or `Overloaded` is never seen, and its status is `ABORTED`; no `ServerError`, and no `Invalid` for a valid request |
| `TRUNCATE`, every 5 s | No earlier write is read after it, and no later write is missing |
| Scans | Every row appears once, and is linearizable with the other reads and writes |
| Reuse of an ID for other values | It is refused, and its value is never seen |
| A stuck transaction blocks only its own tokens | Errors are counted separately for unrelated rows, for 60 pairs that trade only with each other, and for 40 tokens that start to trade with the contended accounts 1 s into an outage. Those runs have 64 or 256 ranges, so these share ranges with stuck tokens. |
| P5 | No answer without a majority. Errors elsewhere were tabulated for each fault and read by the reviewer, with no threshold. |

The checks rejected all 26 doctored versions of a short history, each by the expected check.

Not checked with this recorder: power loss, corrupt and rolled-back disks, `DROP` and `ALTER`, paging, backup, `recover-range`, TLS, the 24-hour
limit of IDs, the limits in `docs/limits.md`, batches that execute one command at a time, the client recipes and `rondo-client`. The data directories were in memory.

## Runs

Each was run once. A request is *healthy* if it started after the first 15 s, with a working coordinator and at most one zone failing. An error is what the
application saw, after the driver's retries.

| Commit | Nodes | Ranges | Faults | Requests | Violations | Healthy requests | Errors from a node |
|---|---|---|---|---|---|---|---|
| `7601073` | 3 | 4,096 | delay, loss, kill, pauses, partitions, wipe, SIGTERM, two and all nodes killed | 364,221 | 0 | 201,919 | 0 |
| `7601073` | 6 | 64 | four losses of a majority for up to 25 s, a zone killed | 413,929 | 0 | 87,572 | 0 |
| `7601073` | 6 | 4,096 | skew of 300 ms to a year, and jumps, with restarts of a node, a zone and all nodes | 349,333 | 0 | 206,968 | 0 |
| `7601073` | 3 to 6 | 4,096 | five joins and four decommissions, with a kill and a pause | 224,724 | 0 | 172,211 | 0 |
| `7601073` | 6 to 7 | 256 | kill, pause, two losses of a majority, skew with restarts, wipe, join, decommission | 373,015 | 0 | 147,667 | 0 |
| `7dc2a8e` to `7601073` | 6 | 256 | a rolling upgrade, with a pause and a loss of a majority between the versions | 236,673 | 0 | 154,033 | 0 |
| `82a6ace` | 3 | 4,096 | as in the first row | 341,787 | 0 | 192,103 | 0 |
| `82a6ace` | 6 to 7 | 256 | as in the fifth row | 313,150 | 0 | 127,446 | 0 |

The driver itself failed 76 healthy requests that named a node which it had marked down, and 432 within 4 s of a restart of two or all nodes, when it had no connection.

## Findings

Open:

1. **Contended transactions still time out after a cold start, without any fault.** Six new JVMs timed out 475, 401, 42 and 81 of about 21,500 requests
   in their first 15 s, and 0.2.0 timed out 571 in one run. Three JVMs timed out none. On six CPUs that other work kept full, an earlier commit also had 74 timeouts
   during two joins, at 500 requests per second.
2. **A stuck transaction is a whole batch**, so it blocks the tokens of other clients' requests too. In eight losses of a majority, 0 to 6 of the 18 to 40 contended
   accounts that had a majority were blocked. Of 17,720 requests on contended tokens with a majority 5,785 failed, 5,359 of them in the outage that blocked the hottest account.
   All 22,230 requests on unrelated rows, on pairs and on the tokens that traded with blocked accounts only later were answered, within 0.13 s.
3. **Rebuilding a lost replica is paced like a join** (by reading). From 8 to 2,048 ranges takes an event loop 266 s while it is busy and 18 minutes while it is saturated.
   Those ranges have two copies meanwhile, as [the limits](../docs/membership.md#limits) now say.
4. **The peer message version stayed 3 although three message types were added** (by reading). A node of 0.2.0 closes a connection that carries one, so a transaction
   over large rows can time out during a rolling upgrade. The changelog says so.

Fixed after the review:

| Finding | Evidence | Fix |
|---|---|---|
| The input limit applied to each token, not to a batch. | 40 concurrent batches that shared one partition, each with 60 MB in its own, ended a node with a heap of 1 GB, and again at each start. | `4d971fd` |
| Nothing bounded the input of concurrent transactions. | The same requests without the shared partition ended the node once. With both fixes it stays up, and 47 to 99% of such requests fail. | `4d67c6f` |
| The stall detector subtracted the clocks of two nodes. | In the simulator, with one clock 300 ms fast and 12 ms syncs, over a fifth of 3,000 contended writes failed. In 0.2.0 none did. | `cef028b` |
| A stuck transaction held the only slot of the queue that it had moved to. | In the simulator, a write on two healthy tokens got `Overloaded`. | `cef028b` |
| A moved request lost its position in arrival order, and expired late. | In the simulator, an answer came after 5.1 s, with a request timeout of 3 s. | `28ed0e0` |
| A repetition to one peer could postpone that to another. | By reading. | `28ed0e0` |
| A local cluster's nodes did not start with `-Xmx` below 2 GB. | `cluster start --jvm-option=-Xmx1g` | `3aee96d` |

## Changes to tests

| Change | Verdict |
|---|---|
| `QUIESCENCE` first delivers the delayed packets | Approved. In the trace of ring seed 43962 at `7dc2a8e`, after 30 s the engines receive 29 `PreAccept`, 24 `Apply` and 15 `Fetch`, and send none of those. With this change alone the seed passes. No packet is dropped, the timeout is the same, and the check still fails without barriers. |
| Two tests moved from `OverloadScenarioTest` to `ContentionScenarioTest` | Stricter: the same load, and all writes must succeed where a tenth sufficed. |
| The planted bugs skip `ContentionScenarioTest` | As strict: its tests were skipped before the move, and fewer tests can only detect fewer bugs. |
| A quarter of the simulator's runs have an input limit of 100 bytes | Approved. It draws no random number, and the other runs keep the usual path. |
| `NodeCommandIT` | Stricter: both ports, and both sides of the new rule for `loop_count`. |
| Checkers, thresholds, rates and seeds of `verify` | Unchanged. |
| The remaining edits, through `82a6ace` | New tests, new arguments, and planted bugs adapted to moved code. None is weaker. |

## The check of 0.2.0

It ran at `a0cb87f` and `014b6f0`, with two to four client processes and 1,600 to 3,600 operations per second. It lacked the checks of `TRUNCATE`, scans, reuse of IDs, pairs
and later trades. No answer was wrong.

### Runs

Each was run once, on 9 CPUs of a busy machine.

| Commit | Nodes | Faults | Requests | Violations |
|---|---|---|---|---|
| `a0cb87f` | 3 | delay, loss, kill, pauses, partitions, wipe, SIGTERM, two and all nodes killed | 1,209,022 | 0 |
| `a0cb87f` | 6 | four losses of a majority for up to 25 s, a zone killed | 627,728 | 0 |
| `a0cb87f` | 6 | skew of 300 ms to a year, and jumps, with restarts of a node, a zone and all nodes | 621,029 | 0 |
| `a0cb87f` | 3 to 6 | five joins and four decommissions, with a kill and a pause | 478,841 | 0 |
| `014b6f0` | 6 to 7 | kill, pause, two losses of a majority, skew with restarts, wipe, join, decommission | 555,881 | 0 |
| `014b6f0` | 6 | none, from a cold start | 60,682 | 0 |

In the second run the check of definite errors matched no write, because it then ignored requests that the driver had retried.

On `014b6f0`, `verify --seed 88417` passed all 12 scenarios that were run: `trade`, `majority`, `skew-restart`, `drop`, `ring`, `mixed`,
`pause`, `all-down`, `ring-outage` (36 unserved, within its limit), `disk`, `network` and `restart`.

### Findings in 0.2.0

1. **Contended transactions time out after a cold start, without any fault.** Six new JVMs on 9 CPUs got about 2,000 requests per second,
   some of them transactions over two or three of 40 accounts. A backlog formed and took 15 s to clear: 12,068 timeouts, waits of up to
   10 s, and only 30 `Overloaded`. The release has it too (10,899 timeouts). It recurred for 7 s after a restart of all nodes.
   Warm nodes served this load without errors. Not fixed.
2. **A stuck transaction can block most of a contended set.** While two of six nodes were paused, 17 of the 18 accounts that still had a
   majority were blocked, as [the guarantees](../docs/guarantees.md) allow. All 21,958 requests on unrelated tokens with a majority were
   answered, within 0.21 s. In one partition, 48 requests whose own ranges had a majority got `Unavailable`, where the guarantees name `Overloaded`.
3. **Two reads through a healthy node reached the driver's 10 s timeout.** The cause is a defect of the Python driver, 3.29.3. Both errors say
   that their stream was no longer registered. A request that times out unregisters the stream of its first attempt, even if that was
   answered with `Unprepared` and the stream has been reused. Two requests from the restart 10 s earlier timed out on the same host
   within 40 ms after the two reads were sent, and each unregistered a stream. With the driver's worker threads blocked, one such timeout made 1 of 400 other reads fail with the same error.
   Reading the server found one way to get no answer, which no log shows: an exception while a result was formatted was only logged.
   It is now a timeout error.
4. With 15% packet loss, 11 of 56,893 requests timed out. Five more timed out around a 3 s stall of the whole machine, which also stopped the clients.

### Changes to tests in 0.2.0

| Change | Verdict |
|---|---|
| `RingChanger.restartNodesWithoutSeeds` | Weaker in one case, and justified. It restarts only a node that the directory does not list and whose every known address is stopped for good, which no protocol could connect. The condition for settling is unchanged, and the limit is documented. |
| `RingPlannerTest`: 3x of the net gains became 1.3x of the minimum-cost flow | Stricter. In 1,133 changes from new seeds at `cf91c10`, the new bound was never the looser one, and the worst ratio was 1.14. The planner changed once more afterwards. Random rings are held to 1.3, not to the target of 1.2, and the tries fell from 100 to 50, beside six new fixed seeds. |
| `KnownDifferences`: the probe for static `CONTAINS` also selects `c0` | The same rule, with a probe that Cassandra accepts. |
| `KnownDifferences`: an empty key with `token()` bounds, widened once | Weaker, but narrow and documented: it needs no rows from Cassandra and "Key may not be empty" from Rondo, so it cannot hide a wrong row. |
| `ProtocolChecker`: completeness for each token | Follows the protocol's new bound, and is as strict for each token. |
| `ClockCheck`, the scenario `skew-restart`, `RecoverRangeIT`, `LossScenarioTest` | Stricter. `ClockCheck` draws its random numbers last, so earlier phases of a seed are unaffected. |
| Thresholds, rates and seeds of `verify` | Unchanged. |
| The remaining edits, through `7e1455a` | Renames, moves, new tests, format versions, and planted bugs adapted to moved code. None is weaker. |
