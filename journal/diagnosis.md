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

A second run had 0.84% of 5,985 samples, and named the greedy client after 6.2 s.

## cqlsh

A tester, which is a model, ran the cqlsh of Cassandra 5.0.9 and of the 6.0 branch against three nodes, also with TLS and a login. Tracing, the views and their permissions, `DESCRIBE` and the replay of its output, `COPY`
and `RETURNING` worked, and no view, trace or log showed a value. Only 6.0 can send `BEGIN TRANSACTION`. `test_cqlsh_requests.py` sends such requests in the build.
