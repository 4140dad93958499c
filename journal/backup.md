# Backup and restore

## Problem

A backup must hold no half of a trade, while writes go on. It must restore into a cluster of another size, and cost a
cluster nothing while none runs.

## Options for the backup

Compared on paper; only the last was built.

1. **A storage checkpoint on every node.** Fast, but replicas apply a transaction at different times, so the checkpoints
   need the journal anyway. It stores each row three times, and leaves the files on the nodes.
2. **Act as a catch-up receiver.** It reuses the snapshot copy. But its sessions expire after 3 s without a request, its
   chunks go to peers, and the outcomes that it interleaves are all sent again by the second pass.
3. **Pin the history, scan, then read the history up to a point.** Outcomes are blind writes, so the scan needs no
   snapshot. The replica keeps one number for each range, and every request can be repeated. Without a backup, the engine
   only reads that number when it trims a history.

The second pass waits for the watermark, although completeness would do. Then all of its outcomes are in the history and
none in memory, so an index is a stable cursor.

## Options for the restore

Replaying the rows and then the outcomes in order is the obvious way, and unsafe: a write that times out can be applied
after its retry and after a later write to the same key. So the command line merges the outcomes into the rows and
writes each key with one value. That costs memory for the outcomes of the ranges in progress.

The schema is not restored byte for byte. It contains its fence, a register version, and the new cluster's versions start
again at 1. With the old fence, every statement would be stale.

## The history limit

The first version copied all outcomes after all rows, so every replica had to retain its journal for the whole backup. `history_bytes`
overrides the pin on purpose, so that a backup cannot fill a disk. With 32 MiB of history, `BackupIT` failed after five attempts, and with
the default of 2 GiB a busy cluster would have had about a minute. Letting the pin override the limit would have traded that for full disks.

Now the command reads each range's outcomes below the watermark every few seconds, from the moment the range is pinned, and each request moves
the pin up to its cursor. The pin could move to the end of the answer instead, which halves the retained history, but a repeated request
would then skip outcomes.

Measured with 4.8 GB in 4,096 ranges, 2,000 trades a second, TLS, one of three nodes down, and `history_bytes` at 128 MiB, on 14 shared and overloaded CPUs:

| Version | Result |
|---|---|
| Outcomes on `--parallelism` (4) threads | The first two attempts lost history, and the run was stopped in the third. The likely cause: each request waits for a journal sync, so a pass over all ranges takes about as long as the history lasts. |
| Outcomes on 24 threads | One attempt of 61 s, during which a node wrote 249 MB of journal. No client error; trade p99 27 ms over the 100 s of load. |

Both had persistent HTTP connections. Before those, each request opened a TLS connection, and a backup of 6.5 MB in 4,096 ranges took 38 s.
One request for all of a node's ranges would be cheaper still, and is not built.

## Causal order

The first point was only a timestamp. With one replica set's clocks ahead, a write there could commit above the point, and a write that started after its
acknowledgement could commit below it elsewhere. The options were compared on paper; only the last was built.

| Option | Assessment |
|---|---|
| Delay every acknowledgement by the clock error | Needs a clock bound, and costs latency while no backup runs. |
| Hold acknowledgements at the coordinators | Needs every node, since one that the command cannot reach can still coordinate. |
| Announce a future point, hold votes above it, fence, release | Three rounds, and the point must be guessed above all timestamps. Writes might not wait at all. |
| Hold all votes, choose the point from the reports, fence and release in one request | Two rounds and no guess. Writes wait for about one round. |

Ranges whose timestamps lead used to finish first, and the others got their point seconds later, which broke the order too. Now one hold yields all points.
A transaction can commit between the points of two of its ranges only if a reporting node had voted for it and did not know its decision. So the reports list the ranges of those.

The command opens its connections before the hold, and each step waits only for a quorum. The request that ends the hold first had one number for each range:
about 70 KB, or 21 MB for 300 nodes while writes wait. It now has a bit set for each point. No large cluster was measured;
on three nodes, the slowest trade during a backup took 57 to 120 ms in one run of `scripts/backup-stall`. Without a backup, the engine tests one timer for each message and command.

## Tests

`BackupScenarioTest` shows that a backup which follows the outcomes outlasts the limit, and that one which does not is refused.
When the engine ignores the hold, it fails because the backup has the later of two writes without the earlier.
When the second pass ignores the point, `BackupIT` fails because items are not conserved.
