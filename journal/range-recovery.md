# Rebuilding a range from one survivor

## Problem

A range that has lost two of three disks never serves again. It also blocks other ranges: a transaction over both stays undecided or
unexecuted, which holds its tokens and the barriers of the healthy range. With three nodes the metadata range is lost too, so the ring
cannot even change. The difficulty is not the survivor, which only has to forget. It is to keep the healthy ranges from crashing on two
decisions, waiting forever, or ending with different rows.

## Options

The rejected options were ruled out by the counterexamples below, not by runs.

| Question | Rejected | Why | Chosen |
|---|---|---|---|
| Who decides old transactions? | The survivor alone, as a majority of one | Its "no" vote invalidates a transaction that the other two committed. | The forced range takes no part. |
| Undecided on the healthy range | The survivor answers "no record", and the existing rule invalidates. This was the first design. | A lost node that also replicated the healthy range may have reported the transaction's timestamp as a frontier. Its successors then wait for an invalid transaction forever. | Ordinary recovery on the remaining tokens. A commit leaves its evidence in every shard, so it finds the same timestamp. |
| Committed, without an outcome | Any replica executes a no-op when it learns of the loss | One replica may hold the real outcome, or compute it from rows that it read just before. The healthy range would diverge. | A no-op after every remaining replica has confirmed, in the loss's epoch, that it has no outcome. |
| Outcomes behind a gap at the survivor | Apply them, to keep more writes | A partition would reach a state that it never had. | Drop them, and report the count. |
| Loss time for request IDs | A field in each command | A coordinator with an old topology encodes the old time, and its retry in the new epoch applies twice. | Execution reads it from the topology. A transaction executes only if its epoch covers every loss of its ranges, so all engines read the same. |
| Registers after the loss of their range | Rewrite the rows from the caches | A step that can be interrupted, and that races with writers. | A write succeeds if the head is below its version. Without a loss that equals the old rule, since a cache holds only committed versions. |
| The report | Stored by the survivor as it forgets | A new durable format, and no preview. | A survey beforehand, which also picks the best survivor and proves that all nodes run. |

## A dropped request must not read as aborted

The first version made the no-op write nothing. The healthy token then had no outcome for the request, and a status query there said
`ABORTED`, although a lost node may have acknowledged the request and the survivor may hold its half.

| Option | Result |
|---|---|
| Refuse every ID that is older than the newest loss, on all ranges | Rejected. A transaction's epoch ignores other ranges, so two engines could execute one status query with and without the loss. It would also need a fence on every range, and discard answers that are known. |
| The no-op stores the outcome "unknown" for each request ID on the remaining tokens | Chosen. It takes the transaction's own position in each token's order, and reads no clock. |

A status query in a dropped batch still runs, because a lost node may have reported its answer.

## What remains

- One case rests on time: an invalidation that only the lost majority accepted must have reached the healthy range if any live node knows
  it. Barriers spread it within seconds, and the command waits for 5 s of downtime with all other nodes up.
- Requests that were batched with a no-op transaction are lost with it, even those on a healthy range alone. Running them would need a
  rule for results that depended on the dropped commands.

## Checks

`LossScenarioTest` has five scripted cases and a random one, with links that end at different times, restarts, and nodes that learn of the
loss at different times. `-Drondo.lossSeeds=1000` passes. Its first failure, at seed 3, was the test's own: it never moved the healthy
range off a lost node, so reminders never ended. `RecoverRangeIT` runs trades through the driver on three and six nodes.
