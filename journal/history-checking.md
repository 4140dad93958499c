# Checking client histories

## Problem

The promises have to be checked on real processes, from what clients see, in hundreds of runs. A run has 15,000 to 60,000
requests, and every timed-out write stays concurrent with all that follow. Linearizability of an arbitrary history is
NP-complete, and a search is exponential in exactly those timed-out writes.

## Options

Only the chosen option was built; the others were rejected on paper.

| Option | Why not, or why |
|---|---|
| Search over orders | One fault leaves hundreds of open writes on a hot row. A checker that gives up says nothing. It survives as the test oracle for histories of up to six operations. |
| Appends to lists, whose reads reveal the order | Exact, but no write ever overwrites or deletes. Those are the operations that a stale replica gets wrong, and the ones that applications use. |
| Invariants alone, such as a constant sum | Blind to stale reads, and to a whole trade that is lost or applied twice. |
| Unique versions, with a recoverable order (chosen) | Exact in O(n log n), for the statements that applications use. |

## How each workload makes the order recoverable

- **Registers.** A CAS names the version that it replaces, so a plain write and the CASes after it form a chain that nothing
  can enter. Only the order between chains is open, and a conflict between chains always shows in a pair.
- **Deletes** write "absent", which is not unique. They get their own rows, each inserted once and deleted at most once.
- **Transactions.** With blind overwrites, serializability is NP-complete again. So only a row's first write is blind.
- **Arithmetic** reveals no order, but commutes. Finished and concurrent requests bound each balance. This check is not exact
  during the load; it is at the end, when request IDs have resolved every outcome.

The three exact checkers agree with the search on 20,000 random histories each.

On real processes, one 15 s run of `network` caught each of two planted bugs from the simulator's mutations:
`read-without-peer` by five checks, and `read-skips-undecided` by the linearizability check alone. It passed with
`commit-majority-quorum-path`, which changes nothing for three replicas.

## Availability

A closed loop hides an outage, because blocked clients send little. The load is therefore open loop, so that the share of
failed requests is a share of time. An answer without a majority fails a run at once. The two liveness rules allow 1% and 5%
of misses, since a test machine can stall any process; the report prints the count anyway. Both shares were fixed before the
first run.

## What the first runs found

All on a machine with a load average of 60 to 100 on 16 to 32 cores, which turned out to be a useful fault of its own.

| Finding | Scenario |
|---|---|
| After one 8 s partition, recovery of the backlog on hot tokens kept every event loop busy for minutes with no client load: 305,000 recoveries started on one node, 830 reached a verdict. The simulator had passed, because its messages cost no CPU time. | `majority`, `trade`, `ring`, `rejoin` |
| With that fixed, hot tokens of trades still kept about 1,000 unapplied transactions and served almost nothing until the load stopped. See [contention](contention.md). | `trade`, `rejoin`, `ring` |
| Up to 22% of the requests on a range without a majority timed out instead of being refused, once peer timeouts had grown. | `majority` |
| A node crashed when a resumed peer made it read two catch-up chunks at once. | `snapshot` |
| A decommissioned node kept its clients for 1.5 s after its peers had banned it, and refused about 400 requests. That is under the 1% tolerance; only the printed count showed it. | `resize` |
| After a step of the cluster's time, about 0.1% of writes through a coordinator that is not a replica timed out. | `skew` |

## Wrong guesses

- Flipping bits in a third of a node's files looked thorough. A small file with a checksum is read first and then hides all
  other damage. A fault now damages one file, and waits for a table file if it has chosen that kind.
- Stopping two nodes of different zones does not cost any range its majority if they share none, and of six nodes about half
  the pairs share none. The count of checked refusals was 0. The fault now stops a whole zone and one more node.
- A fixed 4 s pause after killing all nodes left almost no load for the next fault: the driver's reconnection backoff lasts
  as long as the outage again. The progress check caught it.
- A timeout for each request of the final audit let a collapsed cluster, which still answered now and then, hold a run for
  over six minutes. The audit now has one deadline.
- Set-up took 12 s, mostly the driver's one-second schema refresh after each table. With that off during set-up, it takes 2 to 3 s.

The write timeouts that `verify --scenario ring --seed 7302` found have [their own entry](proposals-below-the-watermark.md).

## Two availability failures under CPU starvation

- `trade --seed 2 --rate 1500` failed once in three runs at a load average of about 60 on 32 CPUs, and passed on idle CPUs. The cause was
  [commands that starved in different queues](contention.md#commands-that-starve-in-different-queues). With that change, at `b68ac7b`, four of five
  runs on saturated CPUs passed with no request unserved. The fifth left 784 of 14,468 unserved, with no wrong answer. Its median latency never fell below 300 ms, against
  3 ms on idle CPUs, so the 30 hot tokens were beyond their capacity throughout. The change was not compared with its predecessor on real processes.
- `majority --seed 100` had left 1.3% of requests unserved after paused nodes resumed, at a commit before `3d1aac5`. It did not recur: the release
  passed once, and later commits five times with at most 3 of about 2,000 requests unserved, twice of them with six nodes on three shared CPUs. No
  history of the failure was kept, so its cause is not known. The [changes for resumed nodes](resumed-node.md) address the same moment.

## Disk faults on real processes

Three nodes, 1,000 operations a second through nodes 1 and 2, and the fault on node 3. One run each.

| Fault | Result |
|---|---|
| A `tmpfs` data directory is filled | Node 3 exits with "No space left on device". No client error. It starts again under its old ID once there is room. |
| `strace` makes `fdatasync` return `EIO` | Node 3 exits, and no client gets an error. It catches up from its peers' journals after a restart. |
| One row is deleted from the stopped node's RocksDB | With `scrub_interval_ms=50`, all three nodes count a difference within 12 s, the log names the token, and `admin status` reports it. |
