# Detecting a rolled-back disk

## Problem

A replica that returns with an older copy of its disk has forgotten votes. Its files are consistent, so no checksum
shows it. With three replicas, the forgetful one and one that lagged form a majority that lacks an acknowledged write.
Only the peers can know.

## Options

These were weighed by reasoning; only the last was built.

1. **Compare incarnations.** It misses a disk snapshot taken while the node ran, since the restored node starts with the
   next incarnation just as after a crash.
2. **Compare (incarnation, durable journal offset) with the node's current values.** It has two holes. A restored node
   reuses the incarnation of a run that it has lost, so a peer cannot tell that run from the current one. And a restored
   node that runs for a while without reaching the one peer that knows, or restarts a few times, outgrows both numbers,
   after which the evidence says nothing.
3. **Keep a history of runs.** Each run has a random ID, and the identity file lists the last 256 runs with the journal
   offset at which each began. A peer reports (incarnation, run ID, offset). The disk is valid if that run is in the
   list and the next run began at or above that offset. Later writes and restarts cannot hide the gap.

## Details that mattered

- Checking in each handshake is not enough. The node could form a majority with a peer that knows nothing, a few
  milliseconds before it connects to the one that does. So it asks every node with which it shares a range before it
  starts its engines, and waits up to 1 s for a silent one. Waiting longer would let one paused node block restarts.
- A peer must not update its memory from a handshake, only from a later frame. Otherwise the restored node's first
  connection would overwrite the evidence against it before it had read the answer.
- A node answers the question before its own engines run. Otherwise a restart of the whole cluster would wait on itself.
- Peers save their memory once a second, off the event loops. A memory-mapped table would close that second against a
  process crash, but a write to it can block on page writeback inside an event loop.
- An invalid directory is moved, not deleted, and only once in a process. A wrong verdict then costs a copy and no data.

The cost on the hot path is 8 bytes in each frame and one map update for each frame received.

`BadDiskIT` runs the dangerous case on real processes: node 2 misses writes, node 3 returns with a damaged disk, and
after it has rejoined, node 1 dies.
