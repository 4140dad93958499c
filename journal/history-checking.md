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

## Unserved requests after restarts and joins

With two clusters on a slow 8-core machine, [about 4 of 330 runs](separate-machines.md#the-campaigns) failed `AVAILABILITY`. `verify --parallel 2` on 4 CPUs fails
the same seeds in two of three runs. It needs a session of its own: the kernel shares processor time by session, and each node has one. Two earlier beliefs were wrong.
`verify` starts no JVM for a fault, and its nodes had never used the ahead-of-time cache, which only the default profile passed on.

A temporary trace logged each message, and why each failed command had been held. In `ring` 110:

| Question | Answer |
|---|---|
| When | In the seconds after the driver first uses a restarted or new node. Its reconnection backoff puts that later than the 3 s that the check excuses. |
| Which node | That one alone. It handled a `PreAccept` 200 to 360 ms late, the others 15 to 75 ms, and the loop with the client connection stalled for up to 870 ms. |
| Which requests | Mostly those on the contended tokens of trades and transactions, through every coordinator. |
| What they waited for | A chain of conflicts with a transaction from each event loop of the cluster, the slow ones included, at two messages a link. Or, for 1 s, for their queue's previous transaction in that chain. |
| Clocks | The nodes' cluster times were up to 350 ms apart. |
| Processor time of the nodes | Event loops 50%, compiler 12%, start-up 11%, journal 8%, scans 6%, control loop 6%, collector 2%. The loops' profile was flat. |

The fixes are [shorter chains](contention.md#one-transaction-for-each-node), [a slower slew](gossip-and-clock.md#a-median-that-no-zone-confirms), and
[the cache and a warm-up](warm-up.md#the-first-client-requests). `rondo-verify` is unchanged. But its nodes now use less processor time if `bin/train` has run, and the training includes its workloads.

The table gives the unserved share in percent, with two clusters on 4 CPUs and data on `tmpfs`. The versions ran interleaved, three at a time, on a host with other work.

| Run | 0.3.0 | All but the warm-up, as in `fbc063c` | With the warm-up |
|---|---|---|---|
| `ring` 10 | 0, 0 | 0.4, 0 | 0.8, 0 |
| `ring` 110 | 9.8, 6.0 | 7.6, 3.1 | 0.1, 2.3 |
| `ring` 124 | 5.3, 0 | 3.7, 1.9 | 0.1, 0 |
| `ring-outage` 3 | 0.1, 1.0 | 0, 0.1 | 0, 0 |
| `ring-outage` 10 | 25.6, 5.4 | 10.5, 18.0 | 10.9, 0.2 |
| `ring-outage` 110 | 4.8, 3.6 | 4.1, 0.3 | 2.8, 0.4 |
| `ring-outage` 124 | 1.0, 0.2 | 6.4, 0.1 | 0, 0.3 |
| `rejoin` 3 | 6.3, 15.0 | 6.1, 10.5 | 0, 5.6 |
| `rejoin` 10 | 7.7, 14.5, 7.9, 1.5 | 5.4, 23.6, 5.5, 5.1 | 11.2, 0, 0, 4.8 |
| All requests | 6.0 | 5.7 | 2.0 |
| Failed runs of 20 | 13 | 14 | 6 |

On the same 17 machines of 8 cores, before the warm-up existed:

| 330 runs of | Failed runs | Unserved requests |
|---|---|---|
| 0.3.0 | 2 | 614 |
| `fbc063c` without the cache | 1: `ring` 110, 1.4%, in the first 3 s of faults on a cold cluster | 138 |
| `fbc063c` with the cache | 0; at most 0.29% | 43 |

On 4 CPUs, a cluster of four nodes without any fault uses 1.5 of its 2. In the
two failures of the middle version that were traced, most nodes had just restarted, and then received the clients' retries.

Not kept: exempting all coordinators from the shrinking request window, which had held many of the refused commands (2.2%, 7 failed runs).
