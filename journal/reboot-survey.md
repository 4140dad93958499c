# The survey after a reboot

**Problem.** A node without its marker may run on an older copy of its disk. It waited for all its peers before it started any engine, so one dead peer stopped all its
ranges ([K17](bugs/K17-reboot-waits-for-dead-replica.md)). And peers can prove a rollback only by the node's own messages. They have none about its work for another coordinator, or about its own
commit record, although they have voted on the same write ([K2](bugs/K2-undetected-rollback.md)). Waiting for each range alone would have widened that hole to every silent peer that coordinates, so one mechanism does both.

**Design.** The engines start once a majority of the metadata replicas has answered. A range is withheld until its other replicas have answered the rollback check and a `Survey`. The node then
witnesses their transactions, and marks its promises on them as doubtful. The marker is written once those are evicted, so the doubts need no journal record.
With its pongs, the node names the peers that it lacks. Others then answer `Unavailable` for those replica sets, as they did while the whole node was silent.

| Option, weighed by reasoning | Verdict |
|---|---|
| Stay silent until the peers' watermark has passed the reboot | Needs no change to recovery, but never ends after a power loss of a majority. |
| Withhold the range until the surveyed transactions are decided | One transaction that is stuck on another range would stop the whole range. |
| Repeat the peers' votes as delayed messages | Cannot restore a coordinator's lost commit record. |
| A doubt for each transaction (chosen) | A replica that dies between the survey and the recovery blocks those transactions until it returns, or until `confirm-disk`. They are resolved at once, to keep that window short. |

**Model checker.** The `-reboot` scenarios restore one node to any earlier disk of its run, and keep the replicas that could prove it silent. They found two errors in the first design. The survey must adopt fences, because an initiator
counts its own barrier reply. And the marker must wait for the sync of what the survey has adopted. After that, `barrier`, `two-shard`, `two-shard-barrier` and `disjoint-anchor` passed 1,000,000 schedules each, as `three`, `five` and `non-member` had before.

Of the nine mutations, random search catches six. It missed `SurveyOmitsTimestamp`, `SurveyOmitsPromise` and `VoteAfterSurvey` in 1,000,000 schedules each, so those have scripted counterexamples.

**Simulator.** 500 seeds with ring changes passed, with 6,466 surveys and 7,015 doubtful transactions. A campaign never starts the engines of an old disk, since the claim checkers would object; `RebootScenarioTest` does.

**Real nodes.** `RebootIT` passed. `verify --scenario reboot` passed with seed 1. Seed 2 failed `AVAILABILITY` (275 of 4,879 requests) while twelve other nodes shared its three CPUs, where the median
latency was 100 ms before the fault. Alone on those CPUs, the same seed left no request unserved. No answer was wrong.

**Cost.** One message pair for each range and peer after a reboot, and a check of an empty map for each vote.

**What remains.**

- A coordinator could still count a lost vote or acceptance, if its request reached the other replicas only after the survey. Release 0.8.0 closes that with [crash vectors](crash-vectors.md).
- A node without a metadata majority, or with 256 recorded runs, still waits as a whole. With three nodes, every range has the dead peer anyway.
- Beside nodes of 0.6.0 there is no survey.
