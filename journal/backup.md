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

## What went wrong

`BackupIT` first ran with the small profile's 32 MiB of history, and the backup failed after five attempts, each time
on a replica that had lost a range's history. An attempt took about 14 s, mostly waiting for barriers with one node
down. With the default of 2 GiB, the second attempt succeeds. The limit overrides the pin on purpose, so that a backup
cannot fill a disk; the price is that a large, busy cluster needs a higher `history_bytes`. Copying the outcomes continuously
during the scan would remove that limit, and is not built.

## Measurements

One run on a shared, overloaded 32-CPU virtual machine, with TLS, 4096 ranges and 6.5 MB of data: the backup of 3 nodes under
500 trades a second took 38 s, without a client error, and the restore into 4 nodes took 14 s. That is the fixed cost of the
ranges, since each request opens a TLS connection. Throughput on a large data set has not been measured.

When the second pass ignores the point, `BackupIT` fails because items are not conserved.
