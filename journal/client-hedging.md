# Hedging in the client

## Problem

When one of three nodes is killed or paused, callers must see no error and no request over 100 ms. The driver alone
reports an error for each non-idempotent request on a closed connection, and waits 2 s for a paused node.

## Options

| Option | Result |
|---|---|
| The driver's speculative execution | Rejected from its source, not measured. Its timer ticks every 100 ms by default, it needs the application's session to be configured for it, and an idempotent statement's final error does not say whether an attempt went unanswered. The Python and Node.js recipes use their drivers' equivalent and always end with a status query. |
| Let the driver choose the first node, and hedge by hand | The driver does not reveal the node until it answers, so a third of the hedges would go to the same node. |
| **Choose nodes and hedge in the client** | Chosen. It works on any session. |

A fixed delay would send every request three times once latency exceeds it, which is when the cluster can least afford it.
The delay is three times a moving mean, at least 15 ms. Samples are capped at twice the delay, so one stall does not slow the next hedges.

A timeout is resolved by resending first, and by a status query only at the deadline: a resend returns the full result,
while a status query loses the rows, may abort the write and is stored for good.

## A wrong guess

The first version took `applied` from the driver's `wasApplied()`, which is true for any result without an `[applied]`
column. For a `BEGIN TRANSACTION` with a false `IF` it said true when answered directly, and false when resolved by status.
Such a write is now always followed by a status query.

## Hedges made an overload worse

The moving mean learns only from answers. On a cold cluster with starved CPUs nothing was answered within 15 ms, so each
of a preload's 256 batches went to all three nodes. The copies conflicted, replicas recovered each other's transactions,
and goodput stayed at zero for three minutes: 16,000 transactions on a node caused 590,000 recoveries.

Raising the delay with each hedge was rejected on paper, because a paused node causes hundreds of hedges at once. What tells
the two cases apart is whether another node is answering. Hedges from a silent node to an answering one are now free, and
all others come from a token bucket of 50 a second. The bucket also covers callers that are all waiting for the paused node.

A test under CPU starvation then showed that an attempt sent just before the deadline turned a run of definite refusals
into an unknown outcome. No attempt now starts in the last quarter of the timeout.

## Measurements

Three local nodes with two event loops each, `bench --players 20000 --rate 6000 --rondo-client`, one node failed after 3 of
8 s. The machine had a load average of 43 to 59 on 32 vCPUs. No run had an error or a wrong answer.

| Fault | CPUs, shared with other work | Slowest request in the second of the fault, ms | In the run, ms |
|---|---|---|---|
| SIGSTOP | 16 | 32 | 45 |
| SIGKILL | 16 | 932 | 983 |
| SIGKILL | 32 | 48 | 48 |
| SIGKILL | 32 | 23 | 23 |

In the slow run, latency had already reached 348 ms in the second before the kill, which points to CPU starvation. That was not confirmed.

## Unknown outcomes in overload

Six small nodes shared one CPU under `bench --workload trade --players 20000 --rondo-client --concurrency 8000 --sessions 2`, which collapses them. All stayed up.

| Status query | `UnknownOutcomeException` |
|---|---|
| 0.4.0: to random nodes, with the driver's 2 s for an attempt and a deadline of 10 s | 17,072 |
| To replicas, with the client's timeout for an attempt, until eight `Unavailable` in a row | 2,702, because overloaded nodes also respond with that |
| The same, counting only those that gossip confirms | No result: the queries kept the cluster collapsed, and we ended the run after 7 minutes. |
| **The same, with a backoff that grows with the query's age** | 0 in a run of 30 s, in which 30,414 trades succeeded |

The servers of the last row also limit conflicting queues. On them, the old client had 9,994 unknown outcomes and 315 successes.
In a second run with the new client the cluster collapsed, and the generator was still waiting for outcomes when we ended it after 6 minutes. Node 1 then had no
transaction in memory, so the last queries may have been in their backoff of up to a minute.

[`status-overload`](scripts/status-overload) reproduces a collapse, with a load that ends after about 80 s. The queries were not lost. About 1,600 of 7,000 were being repeated at any time, and
kept the nodes saturated; with the client stopped, their backlog was gone in 52 s. A client now repeats at most 16 at a time. Two runs each:

| Concurrent retries | Unfinished status requests after about 270 s | End |
|---|---|---|
| Unlimited | 6,661 and 7,158 | We ended the runs, with over 20,000 transactions in a node's memory. |
| **16** | 12 and 27 | Every outcome was known by 300 s, and the audits were clean. |

The nodes still need about two minutes to recover, on their one CPU.

The confirmation was first a sentence in the error, but the Java driver discards the text of `Unavailable`. It is now its count of live replicas.
