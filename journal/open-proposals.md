# Open proposals

## Problem

At 150,000 operations a second, the five hottest wallets set the CAS p99: their median was twice that of other keys ([`latency-by-rank.py`](scripts/latency-by-rank.py)). Drivers spread a token's
requests over its three replicas. Each voted on its own proposal first, and therefore voted no on every earlier proposal that was still in the network. One no cost a second sync, and two a second round trip.

## Options

| Option | Verdict |
|---|---|
| Forward a hot token's commands to one coordinator | [Built earlier](hot-tokens.md#batching-at-each-replica-or-forwarding-to-one). It adds a round trip, and that node's failure times out the clients of all three. |
| Propose in the future, and hold proposals until their timestamp, as Accord's reorder buffer does | Not built. Every write would wait for the clock error, and the coordinator's own vote must precede its `PreAccept`. |
| A coordinator votes yes, and adds the transaction to the dependencies of its own proposal (chosen) | No message, record or clock is involved, so it also works beside release 0.4.0. |

A no vote protects dependencies that a replica has already given out. Those of a coordinator's own vote are still in its memory ([the rule](../docs/protocol.md#commit)).

## Results

[`HotTokenLatency`](scripts/HotTokenLatency.java), in simulated microseconds, p50 / p95. A write without conflicts takes 390 / 470.

| Mean time between writes | Before | Open proposals | And 3 in flight | And 8 |
|---|---|---|---|---|
| 100 | 760 / 1,320 | 525 / 835 | 500 / 735 | 485 / 680 |
| 40 | 1,055 / 1,660 | 640 / 935 | 615 / 905 | 585 / 820 |
| 20 | 1,135 / 1,735 | 645 / 935 | 655 / 970 | 670 / 955 |

In the last row, 34% of the commits took the slow path before, and 0.3% now. More than two transactions in flight send up to three times the messages, so the limit stays.

On three nodes of 4 cores at 150,000 operations a second, in alternating runs of 20 s, CAS p99 fell from 13.4; 16.7; 13.3 ms at `82dea0a` to 10.6; 8.8; 8.9 at `7b05d8c`, and the share of the fast path rose from 96.7% to 100%.
Those commits also differ in admission and in the journal's size, so that is not this change alone.

## Checks

The [model checker](../model) has the rule. It found no violation in a million schedules of each of its 11 scenarios, or in the 4 million states of the exhaustive search with two transactions and a restart.
It finds a violation of visibility within 5,000 schedules if the dependency is not added, or if the proposal stays open after its commit record or after an acceptance. The simulator has the same three as planted bugs.
