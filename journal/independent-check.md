# The independent check

A reviewer who wrote none of the code checked the promises on real clusters at `a0cb87f` and `014b6f0`, which differ by one line of
product code, and read every change to a test since `7e2c7fe`. No answer was wrong. Later commits, among them the change to `Executor`
in `7e1455a`, were not run.

## Method

The recorder is the stock Python driver 3.29.3 with default settings, in two to four processes. The load is open-loop, 1,600 to 3,600
operations per second, with a simultaneous burst of 150 per process on the hot rows every 2 s. About half of the requests name their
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
| P5 | No answer without a majority. Errors elsewhere were tabulated for each fault and read by the reviewer, with no threshold. |

The 17 checks rejected all 21 doctored histories, each by the expected check.

Not checked with this recorder: power loss, corrupt and rolled-back disks, schema changes, paging and scans, backup, `recover-range`,
TLS, the 24-hour limit of IDs, reuse of an ID for a different statement, and `rondo-client`. The data directories were in memory.

## Runs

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

## Findings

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

## Changes to tests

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
