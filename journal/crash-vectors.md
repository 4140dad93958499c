# Crash vectors

**Problem.** [The survey](reboot-survey.md) restores a lost reply only if another replica has the request by then. A node that holds no replica need not answer the rollback check,
so it could count node A's reply from before the reboot together with node B's reply from after the survey ([K2](bugs/K2-undetected-rollback.md)).

**Rule.** No quorum holds both a reply of A's earlier incarnation and a reply that B sent after A's survey. So either every other reply of the quorum preceded the survey, which adopted it, or A's lost reply is not counted.

| Option, weighed by reasoning | Verdict |
|---|---|
| Wait before the survey, or fence the timestamps of older proposals | Makes safety depend on clocks. |
| Wait for every node that may coordinate | One dead node anywhere would stop all ranges of a rebooted one. |
| A vector in every reply | Bytes and an allocation in each vote, for good: after one round of kernel upgrades, every peer is in the vector. |
| Discard at every restart, with the incarnations that the host already journals | No new record, but a node that votes, restarts and fails again would fail a write that succeeds today. |
| Hold replies until the receiver has acknowledged the vector | One more round trip for each pair of event loops, and a queue with retransmission. |
| An envelope until the acknowledgement (chosen) | No byte, allocation or round trip afterwards. |

## Details that mattered

- The vector is journaled. A restart of B does not end the coordinator's round, which repeats its request.
- A restart of the receiver needs no new envelope. Its new process started after A's survey, and so after A's old process had ended.
- A rebooted node is in its own vector. Otherwise the first vector of a peer discarded A's new vote, and the first write of each idle coordinator waited for a timeout.
- An older disk reuses incarnations, so "earlier" is not enough if a lost run has the same number. A replica that has stored that run's notice rejects the disk. Votes and acceptances already waited for the notice, and
  promises now do too. A recovery loses no availability, because its acceptances need the same handshake.
- Barriers, watermarks and notices are counted only by replicas, which must answer the rollback check. The model counts them without vectors.
- A backup counts confirmations of its fence outside the engines. A survey now waits for the end of the hold, so it adopts that fence.

## Results

The model had removed a rebooted node's replies from all open rounds. It now removes them only from the rounds of replicas.

| Mutation | Random search in `non-member-reboot` | Script |
|---|---|---|
| `StaleVoteCounts` | schedule 38,079; 127,036 before the scheduler learned to reboot within a round | agreement |
| `StalePromiseCounts` | schedule 25,361 | agreement |
| `StaleAcceptanceCounts` | missed in 500,000 | visibility |
| `VolatileCrashVector` | missed in 500,000 | agreement |

The first script for acceptances showed no violation: a peer had voted, so the transaction was doubtful and its recovery safe. What a lost acceptance hides is its higher timestamp.

With the rule, the model passed 1,000,000 schedules of `non-member-reboot`, 500,000 of `two-shard-reboot`, and 300,000 each of `three-reboot`, `barrier-reboot`, `two-shard-barrier-reboot` and `disjoint-reboot-anchor`.
The simulator passed the seeds 1,001 to 3,500, and 1,001 to 1,600 with ring changes. A campaign never starts the engines of an old disk, so only the scenarios lose a reply.
`verify` passed `reboot`, `old-disk`, `restart` and `all-down` with seed 1, and two rolling upgrades from 0.7.0. The schedule of the bug was not forced on real nodes.

## What remains

- Until every node runs 0.8.0, no vector is sent. A replica that was surveyed while it ran 0.7.0 has no entry for that reboot.
- The model does not reuse incarnations. That rule has only the argument above, and a scenario which shows that the promise is withheld.
- A schema change completes on the gossiped versions of nodes, which no vector covers. A rebooted node could lack a schema that it was counted for, if neither its replicas nor a majority of the metadata replicas had cached that
  schema when they answered. This was not reproduced.
