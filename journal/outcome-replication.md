# Proof of replication

## Problem

A review by a model found two schedules that lose half of an acknowledged trade. `OutcomeReplicationScenarioTest` has both, and failed with `AGREEMENT` on 0.4.0.

`Apply` was three messages, told apart by empty lists and a flag, and the method that selected one token's part set that flag. Each sender had to
remember to look up the whole outcome first. A receiver of a part discarded the whole, so its range's barrier passed the trade, evicted it,
and answered "no record". Recovery on the other range then invalidated it. The lookup was missed in two places:

- A copy delivered the whole outcome as a message, which waited for a newer epoch, while it applied the part at once.
- A range that was dropped during a journal read had forgotten the whole outcome when the read ended.

## Options

| Option | Result |
|---|---|
| Correct the two places | Leaves the type that lies. Not built. |
| Journal the truth in each applied record | The record is written before replication, and the journals of 0.4.0 have the flag set, so a replay needs the rule "unreplicated only if the whole is held" in any case. Not built. |
| **Three message types, and a part that claims nothing** | Kept. No method turns a `StoreOutcome` into an `Apply`. `ArchitectureTest` lists the classes that may construct one. |

Parts leave a replica only as `AppliedOutcomes`, which captures the unreplicated outcomes before the read. They enter another only through
`copyApplied`, which journals those first. A chunk waits for their epoch, because a replica with an older topology would count the wrong majority.

Reading the same code showed a third case: a whole outcome was journaled only when it was new to the engine. A range that got its part later
acknowledged it with no record of its own, and the drop of the first range then erased it at a replay. It is now journaled whenever a token receives its part.

## Finding it at random

A million seeds had missed the loss, which needs three coincidences. The simulator now fails at the first: a replica assumes replication before
any engine has counted a majority. With the first schedule planted again, and ring changes on:

| Simulator | Failing seeds |
|---|---|
| The new check alone | 0 of 2,000 |
| And a node whose engines get their topologies late after a partition | 0 of 3,000 |
| And `OutcomeStored` delayed by up to 200 round trips, in 15% of the runs | 2 of 4,500 |

The guess that the late topology was the rare ingredient was wrong. An outcome is unreplicated for one round trip, and few copies fall into that.
