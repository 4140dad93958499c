# Naming the cause of a slow p99

## Problem

`count(*)` queries tripled the p99 of payments, and no log, metric or trace named a statement, table or client.

## Design

| Choice | Alternative | Reason |
|---|---|---|
| Each event loop owns its counters and its array of running requests. Readers tolerate old values. | Shared atomic counters | A request pays no synchronization, and a blocked loop can still be inspected. |
| The activity record is the request's superclass. | An object for each request | No allocation |
| Partitions are sampled only while `admin top` runs, with a probability that follows the cost. | A permanent sketch | It costs nothing at other times, and misses no expensive request. |
| Cost is estimated from rows and bytes. | The thread's CPU clock | That is a system call, and a request runs on several threads. |
| Traces stay in their coordinator's memory, and other nodes fetch them. | Rows in `system_traces` | A trace would be several writes, and unavailable when it is needed most. |
| Only a `SELECT` can be killed. | Any request | A write may have been proposed, and its client needs the true outcome. |

## Cost

Peak of the main job on 32 cores, alternating `60e96c3c` and `68a71ffa`: 161, 193 and 272 thousand ops/s before; 185, 206 and 239 after. That noise cannot resolve 2%.

`scripts/measure-diagnosis` counts a node's Java samples with a frame in `io.rondo.cql.activity`, at 10,000 ops/s on three shared CPUs: 1.20%, 1.55% and 1.10% of 6,100 to 7,000. Kernel and native time is not sampled, so the share of the node's CPU time is lower.

## A greedy client

Wrong guess: it would lead the lists by total cost. Beside the main job, the node throttled a client that counted 50,000 rows to one request a second. Its cost of 17 ms a second was a sixth of the main job's first statement, and it was not among the first three
statements or clients. `admin top` now also ranks by the cost of one request. That list named the client, statement and partition first, 6 s after the command's start.

cqlsh itself was not available. `test_cqlsh_requests.py` reads traces through the Python driver, on which it is built.
