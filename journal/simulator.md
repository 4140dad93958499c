# The simulator

## Problem

The model checker covers the rules, not the code: not batching, catch-up, checkpoints, timeouts, several event loops or
the journal. The engine needed a test that reaches rare schedules cheaply and replays them.

## Decisions

**The production journal from the start**, on a simulated disk, in place of a fake journal. A fake would have hidden the
bugs that depend on where a replay starts (3 below).

**A witness order in place of a search.** Blind writes return nothing, so a black-box checker would have to search for
their order. The checker instead takes the commit timestamps as a candidate, executes the commands on one map, compares
every answer, and looks for a cycle among token order, the versions that reads saw, and real time. It is linear, and a
wrong candidate can only fail a run.

**Faults that wait for a step**, chosen uniformly among the kinds of step seen so far, so that a recovery or a snapshot is
hit as often as a vote.

**Raw clocks without ring changes.** Those runs give the engines the machine's clock, a year off at times. That found bug
1, which the corrected cluster clock would have made rare.

**Ring changes on a slow network.** Membership has fixed timers of up to a minute. Latencies of 2 to 12 ms fit about ten
finished moves into a run without making them configurable.

Speed, with 8 threads on a shared machine: 60 seeds per second and thread without ring changes, 15 with them.

## Bugs found

The rate is in the campaign that found the bug.

| | Bug | Violation, rate | Fix |
|---|---|---|---|
| 1 | A coordinator outside the replica set, with its clock behind the watermark, got "no record" and never raised its timestamps. | progress, 11 in 241 | It learns the watermark from the refusal. Its first write still times out, since "no record" may mean applied. |
| 2 | An idle journal kept its peak size. Later variants: history for a replica that had left; relocated records; a release during a read. | resources, 1 in 6, then 1 in 10,000 | One more checkpoint when idle; the journal frees segments after a read. |
| 3 | Replay met a relocated applied part before the whole outcome, and took that for replicated. The other token waited forever. | progress, 1 in 20,000 | The record's outcome is authoritative. |
| 4 | A repeated first request created a second catch-up session under the same ID. The receiver mixed chunks of both and **missed applied writes**. | two decisions, 1 in 20,000 | Chunks carry the source's own ID of the copy. |
| 5 | A replica knew its missing predecessor only by timestamp, and the one node that had applied it was down. | progress, 1 in 20,000 | A peer resolves the transaction that a fetch names. |
| 6 | The first fix of 2 ended catch-up sessions on every idle tick without trimming the history that they needed. | quiescence, 1 in 40,000 | Both happen only at a checkpoint. |
| 7 | A recreated catch-up session read two chunks at once. | exception, 1 in 15,000 with ring changes | One read at a time. |
| 8 | A decommission followed by the cancel of a join left ranges with two replicas. | progress, 3 in 8,000 with ring changes | Membership refuses that cancel. It became a check of its own. |

A failing seed that passes after a fix proves little, because the fix changes the schedule. Bugs 1, 3, 4 and 5 have
scenarios, and 3, 4 and 5 also a patch that reverts the fix.

False alarms: a commit whose record was synced just before a crash never reached the observer; a range that returned to a
node applied old transactions again; an operator who cancelled the replacement of a wiped node left the ring unsettled.

## What random schedules miss

Of the first 37 planted bugs outside range moves, 4,000 seeds detected 32, most of them within 150 seeds. The other five
need about six particular messages lost in a row: a promise during the sync of a commit record, a vote after eviction, and
three rules of the restart handshake.

Wrong guess: that outages of random combinations of message type, sender and receiver would reach them. The two that were
tried again both survived 5,000 such seeds. The fault stays, and scenarios detect all five. Three of the first scenarios
passed with their bug planted, so a scenario for a rule counts only once its patch makes it fail.

All 45 patches are detected: 36 by a scenario, and 9 by a campaign within 1,200 seeds. Detection by campaign is fragile:
a read that ignores a peer's watermark was found at seed 363, and after changes to the faults and the engine not in 4,000
seeds, so it got a scenario too.

## The congestion collapse, which the simulator missed

On real processes with starved CPUs, a backlog of a few thousand transactions never drained. Simulated messages cost no
CPU time, so retries were free. With a cost per message, `OverloadScenarioTest` reproduces it. The table gives the
messages per transaction until memory is empty, for three shapes of backlog on six nodes.

| Engine | Backlog, cost per message | Many tokens | Undecided chain | Committed chain |
|---|---|---|---|---|
| A timer for each transaction | 600, 1 ms | over 1,000 | over 1,000 | no result in 70 s of real time |
| A window of 64 attempts, lowest-first execution, no timer for substitute executions | 600, 1 ms | 274 | 294 | 272 |
| The same, and each replica starts with another third of the backlog | 600, 1 ms | 330 | 281 | 279 |
| The window of 64, and a fetch gets the watermark only when it matters | 300, 2 ms | over 500 | over 500 | over 500 |
| The window shrinks to 4 as timeouts grow | 300, 2 ms | 179 to 216 for the three | |  |
| Outcomes are replicated through the window too | 300, 2 ms | 138 to 171 for the three | |  |

Sharing the backlog gained nothing and was dropped. A fixed window was not enough: timeouts are capped at a third of the
request timeout, and once the queue was longer than that, the window no longer limited the rate.

The count is still high because all six replicas execute and replicate each transaction. It does not grow with the
backlog: with the fixed window, 2,400 transactions at 0.3 ms took 157 messages each on many tokens, and 93 in a committed chain.

Still open when this was measured: transactions over 3 of 30 tokens at 333 per second, with 0.5 ms per message, have no
goodput while the load lasts. Replicas that refuse to vote on a token with a long queue did not change that. At 0.2 ms they
raised the successes among 2,000 writes from 774 to 850, and cut the timeouts from 982 to 255.

`contention.md` has what solved it.

## Checking claims instead of consequences

A million seeds missed a false "replicated" label, because its consequence needed three coincidences. Every other label and omission has the same weakness, so
[each is now checked](../rondo-simulator/README.md#checks) when it is sent.

Two designs were not built. Assertions inside the engine share its beliefs, and would not survive a change of its data structures. Replaying the synced journal into a
second engine after each reply is exact, but costs a replay for each message. Instead the checkers keep what each node has said, across restarts, and compare journal positions.

Their first failures were false alarms, and each showed a rule that was easy to misstate:

- A vote can be synced and never sent. After the restart, its first appearance is a repetition, and may lie below a fence or a later vote.
- The acceptance of a coordinator's own invalidation below the watermark has no record, and waits for no sync.

They found no violation in the engine, in 13,000 seeds without and 5,500 with ring changes. Planted bugs now fail at their cause. With only the campaign, these were the first failing seeds:

| Planted bug | Seed | Check |
|---|---|---|
| `barrier-completeness-not-synced` | 1 | `DURABILITY` |
| `barrier-vote-below-fence`, `commit-vote-twice`, `clock-acceptance-after-evicted-promise` | 2, 3, 9 | `PROMISES` |
| `barrier-lists-since-fence`, `restart-notice-returns-only-undecided` | 2, 1 | `WITNESSES` |
| `commit-own-vote-not-synced`, `commit-record-not-synced` | 1, 1 | `QUORUMS` |
| `barrier-minority-watermark` | 2 | `WATERMARKS` |
| `restart-single-sequence-notice`, `move-notice-once-per-range` | 2, 1 | `NOTICES` |
| `damage-reads-as-absent`, `catch-up-file-without-erasure` | 13, 177 | `ROW_LABELS` |

A bug whose faulty step is itself rare still needs its scenario: `commit-quorum-path-after-promise` and `catch-up-mixes-sessions` survived 300 seeds. The checkers take the quorum sizes
from the production `Ring` and `Shards`, so a bug there shows only through its consequences.

## Campaigns of 0.5.0

At `4f3a9d4`, 104,000 seeds without and 24,000 with ring changes had no violation. One of 12,000 with `--ring-changes --cql` has [an open defect](cluster-time.md#two-groups-confirm-different-times).
Of the 92 planted bugs, 91 are detected. `restart-drops-relocated-outcome` is not, although it was at `d5419cb`; it needs a scenario of its own.
That scenario showed that the removed line had become dead code, once applied transactions left the table of live ones. The line is gone, the patch now plants the same
bug in today's replay, and `replayFromAppliedPartKeepsRelocatedOutcomeUnreplicated` detects it.
