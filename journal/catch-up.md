# Catch-up, repair and the scrub with large ranges

## Problem

Release 0.4.0 had run with at most 17 GB on a node. Five failures stood in the way of 200 GB:

- One bad block made a node discard its identity. With another node wiped, no range had a majority.
- With one replica copying and another down, nothing was evicted. The node ran out of heap, and again in each replay.
- A replica that its peers' journals no longer reached was erased and copied whole.
- Any pause restarted a copy, outcomes waited for the rate of the rows, and each event loop had only its share of that rate.
- The scrub left a range whenever the watermark moved.

Figures are from `bin/benchmark-catch-up`, **one run each**: three nodes on one shared machine, 32 MiB of history, 5,000 operations a second, and all data in the page cache.
Byte counts are reliable. Times are only indications. [Copies at 15 GB a node](large-copies.md) repeats these cases on separate machines.

## Damaged rows

| Option | Result |
|---|---|
| Copy the range again | Not built. The watermark stands still if another replica is down, and two replicas with different bad blocks have no source. |
| Stay current, and repair through a linearizable read (commit `2744e76`) | Needs no new message. Deadlocked in 1 of 10,000 seeds: the read waits for a pending transaction, which needs rows that are damaged on both current replicas. |
| **Stay current, and exchange frontiers** | Waits only for applied transactions. Needs a peer with message version 5. |

For one flipped bit in 469 MB, the node copied 18 rows in one run and 117 in another, the second under load and with no client error. 0.4.0 took a new identity and copied 474 MB.

The scrub now notes the tokens that are written during its read, so a moving watermark costs it nothing. A peer whose watermark differs asks for the chunk again.

## The heap of a range without a current majority

Heaps of 256 MiB, and streaming at 1 MiB/s:

| Version | Result |
|---|---|
| 0.4.0 | `OutOfMemoryError` at about 200,000 transactions, and the node did not start again. |
| A limit in bytes alone (commit `e53016f`) | Levels off at 66,700 transactions. Writes get `Overloaded` for 75 s. The node restarts and recovers by itself. |
| **With comparison, and no throttle for such a range** | The copy ends before the limit, and no write is refused in an outage of 10 minutes. |

The count follows what a replay would hold, not what the process holds: decisions are not journaled, so a definition counts until it is applied or evicted.

Wrong guess: a full replica ignored the invalidation of a transaction that it had refused, because each leaves an entry. Its client then timed out
(1 seed in 5,000). Those messages now have a margin of a quarter of the limit. A stalled range first got half of the limit. But a current replica counts fewer bytes
for a transaction than a copying one, keeps voting, and makes the other witness its attempts; that reached 116% in a scenario. It gets a third.

## Copying only what changed

| Option | For | Against |
|---|---|---|
| Peers record the changed tokens | Reads only those | Must survive restarts and the source's own catch-up. Grows with the outage. Sends a whole partition for one row. Not built. |
| **Compare hashes** | Needs no state, so it also resumes after a restart and replaces damage | Both sides read the whole range, and send 17 bytes for each partition |

A tenth of the players changes while the node is down:

| Version | Data | Copied | Time | CAS p99 before the restart, and during the copy |
|---|---|---|---|---|
| 0.4.0, 3 cores a node | 938 MB | 938 MB | 18.8 s | 10.4 ms, 50 ms |
| comparison, 3 cores a node | 938 MB | 94 MB | 4.5 s | 6.2 ms, 13.4 ms |
| comparison, on shared cores | 94 MB | 9.5 MB | 0.6 s | 3.6 ms, 30 ms |

The copy runs in the first seconds of a new JVM, which was not separated from its own cost. Its time still grows with the data. A compared byte counts as an eighth,
so 200 GB take at least 6 minutes at the default rate, and a whole copy 50 (computed). Recording changed tokens in memory could skip most of that read.

## Resuming

A wiped node was rebuilt at 8 MiB/s during a drop, while both sources were paused and one was killed. Of 469 MB it copied 480 MB, and finished 23 s after the last fault.
0.4.0 copied 581 MB, and needed 71 s.

## Speed

1.88 GB in 32 ranges, two sources, 4 cores a node, no throttle and no load:

| Version | MB/s | CPU seconds of both sources | Of the receiver |
|---|---|---|---|
| 0.4.0 | 301 | 14.0 | 14.8 |
| the receiver holds the cursor (with a profiler attached for 3 s) | 288 | 19.4 | 16.9 |
| **and appends to its file while the next chunk travels** | 435 | 15.1 | 12.7 |

That misses half of the [disk's 1,400 MB/s](streaming-rate.md). The receiver handles about 150 MB/s on a core: every row crosses JNI and is compressed again. Sending table files whole would remove that, and was not built.
