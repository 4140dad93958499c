# Detecting a rolled-back disk

## Problem

A replica that returns with an older copy of its disk has forgotten votes. Its files are consistent, so no checksum
shows it. With three replicas, the forgetful one and one that lagged form a majority that lacks an acknowledged write.
Only something outside the disk can know.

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

- A peer must not update its memory from a handshake, only from a later frame. Otherwise the restored node's first
  connection would overwrite the evidence against it before it had read the answer.
- A node answers the question before its own engines run. Otherwise a restart of the whole cluster would wait on itself.
- An invalid directory is moved, not deleted, and only once in a process. A wrong verdict then costs a copy and no data.

`BadDiskIT` runs the dangerous case on real processes: node 2 misses writes, node 3 returns with a damaged disk, and
after it has rejoined, node 1 dies.

## Silence was taken for proof

Up to 0.4.0, a starting node waited 1 s for a silent peer, so that a paused node could not block restarts, and peers saved their evidence once a second.
Both were documented limits, and both gave two winners of one CAS. Kill node 3, copy node 1, sell through nodes 1 and 2, restore node 1, and start it with
node 3 while node 2 is away. Or crash node 2 just after the sale. The options were weighed by reasoning:

| Option | Verdict |
|---|---|
| Always wait for every other replica | Safe, but "kill two of three, restart one" then needs an operator. Used only without a marker. |
| A marker in tmpfs | Chosen. A restart without a reboot is the common case, and needs no peer. tmpfs is empty after a boot, so no boot ID is needed. |
| Sync the evidence file before each reply | A second sync for every vote. |
| Put the evidence in the journal's frame header | No further sync, but it ties the check to one journal format. |
| Append the evidence as an ordinary record | Chosen. `ObservingJournal` wraps any journal, and also updates the marker when the engine first sees a sync. It costs a record of about 23 bytes for each received frame that an append follows, and one more pass over the journal at start. |

Holes in the obvious design:

- An old disk has an old topology. A copy from before the node had ranges lists no other replica, and would pass at once. So a majority of the metadata
  replicas must answer too, and an answer counts only once the node knows the epoch of its sender.
- A start without proof must write nothing. Its marker would prove the next start, and 256 such runs would push the real ones out of the history.
- The history accepted any run older than its first. A copy from before the first run therefore passed. That now applies only to a full history.
- A peer that was paused can answer the handshake and then read an old vote from its socket. It now rejects the messages of earlier runs once it has answered.
- A peer that is wiped, or being removed, has lost its evidence, and waiting cannot help. Starting anyway would turn two failed disks into wrong answers
  instead of a refusal, so the node waits for an operator. The exception is a replacement's own predecessor, for which a simulated node waited.
- Peers without proof must count, or a power loss of all nodes would never end. Peers of 0.4.0 must count, or no rolling upgrade could begin.

One case cannot be closed. A coordinator syncs its commit and answers the client before any peer has journaled a later offset. If that peer crashes, and the
coordinator reboots on a copy from just before its vote, every disk and memory is as after a legal crash before the sync.

## Results

`bin/rondo verify --scenario old-disk`, on a loaded machine. The bug is the three patches `rondo-simulator/mutations/rollback-*` together.

| Build | Seeds | Result |
|---|---|---|
| Fixed | 1 to 6 | all pass |
| With the bug | 1 to 4 | all fail: three with `ONE_WINNER`, `LINEARIZABILITY` and `FINAL_STATUS`, one with nodes that exit |

`simulate --ring-changes` found each of those patches alone within 30 seeds. `rollback-stops-waiting` once survived 400, until the fault also kept the peers down for up to 10 s; it then failed 5 of 239. A fourth, which let the journal release a peer's last observation, survived 600 seeds, so a unit
test covers it. The simulator injects a reboot only if another replica has synced a record after a later message, which it works out without the production code.

## A replacement that dropped its own messages

`verify --scenario disk --seed 4` and `--scenario ring-outage --seed 6` failed `AVAILABILITY` in 18 of 29 runs, and 0.4.0 in none of 30 with its own fault schedules. Two runs also stalled at their last move.
We had blamed slow machines and cold JVMs, but the machines were half idle. The second guess was that copies waited too long for a barrier; [starting one at once](patches/urgent-barrier-for-copies.patch) left 16 of 16 runs failing, and was not kept.

A trace of the barriers showed that the replacement never received its own results. It had connected to its predecessor's address, and so to itself. The handshake then made it reject the
"earlier runs" of its own ID, and local messages carry no incarnation. The cluster hid that while both other replicas were up. A node now refuses its own handshake. The simulator has no addresses, so it could not find this.
