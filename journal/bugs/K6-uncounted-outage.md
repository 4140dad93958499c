# K6: an outage did not count toward TTLs

**Found by** the project, which admitted it for reboots. A model that tested real nodes showed it without one: all processes stopped, the wall clocks stepped
back, and a cell outlived its TTL.

**Cause.** The wall clock could lower the elapsed time that the monotonic clock proves, because a container may have a monotonic clock of its own.

**Fix.** The offset of the time namespace is part of the clock's identity, beside the boot ID. With the same identity, the monotonic clock alone decides.

**Still open, with a reboot.** Take an outage of an hour, and an outage of a second after which all wall clocks are an hour fast. Every disk and clock shows the same in
both. Counting the hour deletes live cells in the second case, so it is not counted.

## The step shortened newer cells

**Cause.** `admin step-clock` advanced the one clock that every TTL reads, so a cell that was written after the outage lost the outage too.

**Fix.** It needs no new row format. The time on which the nodes agree no longer steps. A step is a *gap* in the topology: the interval that cluster time skips, and the time of the outage. A cell
whose write time is after the outage adds the gap to its expiry. Each node stores when its lag has grown, and the step takes the earliest date from a majority of every range, with one gap for each outage.

| Obstacle | Solution |
|---|---|
| Every execution must give the same outcome | A transaction applies the gaps of its own epoch, which every executor knows. |
| No stepped timestamp may reach a node without the gap | An engine takes both from one topology. Barriers and reads carry the gap's epoch, and a replica that knows it refuses older ones. |
| Nodes learn of a step at different times | Those without it use times within the gap. A cell with such a write time is spared too. |
| An incomplete step and one `--without-majority` would add up | The nodes store that a gap may follow their epoch, and the second step is refused until that is decided. |
| A restore has other gaps than its backup | It converts each TTL, rounded up to a second. |

Other designs were only examined:

| Design | Obstacle |
|---|---|
| Each cell stores the lag at its write, and adds it after a step | It revives cells that had expired before a step that is shorter than the lag. |
| A sweep lengthens the newer TTLs before the step | Leases outlast their TTL for the whole sweep, and by the whole step if that fails. |
| The interval is recorded, and a ballot then steps the time | If the ballot fails, time reaches the end of the interval by itself, and expired cells return. |
| The step only ages the older cells | `WRITETIME` stays behind the date. |

**Mistakes of the first version.** A peer confirmed the time of a node that lacked the gap (2 of 20 seeds of `stepThatSucceedsAmidFaultsIsFinal`), so pongs now name the gap's epoch.
On real nodes, `TTL()` was too low after a restore into a cluster with a gap, because it was limited to the stored TTL.
A tester (a model) showed that a node which had missed the end of a lag dated the next outage by it, so older cells were spared. Nodes now also store and report the decreases.

**Still open.** Newer cells lose the step, as all did before, in these cases:

| Case | Why |
|---|---|
| `--without-majority`, or nodes of release 0.5.0 | The register may have no majority, and that release knows no gaps. |
| The cell was written before the wall clocks showed the lag, or before the upgrade | No node has dated the lag. A reboot alone does not show that it has caused one. |
| The gap takes effect later than its own length | A write time after its end can be from before or after the step. `simulate --clock-steps --cql --seed 731` fails `EXPIRY` so, as the only one of seeds 1 to 1,400 at the commit of this sentence. Blocking TTLs until a prepared step is decided would miss the nodes that were not prepared, and was not built. |

Some older cells are now spared too, and expire late, although the step used to count for them:

- those of the last 4 s before a suspension, and of up to 10 minutes before a full stop of release 0.4.0, which saved its time that rarely;
- those written while all wall clocks were fast, if the clocks were corrected during the outage.

A restore into a cluster that has itself taken a step lowers the write time of a cell that is dated within the gap, if no TTL gives its expiry otherwise.

**Tests.** `TtlStartTest.stopWithoutRebootCountsDespiteAClockStep` and `stepSparesCellsWrittenSinceTheOutage`, `KernelClocksTest`, `ClockGapTest`, `GapConversionTest`, `CampaignTest.clockStepsShortenNoTtl`,
`ClockIT.servesAfterLongOutageAndCountsItOnlyOnCommand`. Expected to fail: `TtlStartTest.outageWithARebootOfAllMachinesCounts`, and one test of `ClockGapTest` for each open case.

**Cost.** Two machines with the same boot ID, such as clones of one memory snapshot, are taken for one if a disk moves between them. The file `membership/clock-lag`, only after a lag of a second or a step.
Two control messages. Each gap stays in the cluster register with 28 bytes, and a step costs a barrier on every range.

## In 0.7.0 a step counts toward no TTL

A model that had not written the argument for late expiry checked it, and it holds. It also applies to the step: whatever counts an outage trusts the wall clocks. The sections above describe 0.6.0.

| Option | Verdict |
|---|---|
| Refuse the four known uses, and date a lag by the last reboot | A correction of the clocks at a reboot, which is when NTP makes it, still reads as an outage and expires live cells. |
| Delete the command | `WRITETIME` and the retention of outcomes would keep a lag of three days for eight years. |
| The gap spares every cell (chosen) | No reading of a clock can shorten a TTL. Older cells now stay late by the outage, with no remedy. |

That deleted the lag history, its survey and two messages, steps of continuous time, and `--without-majority`. Even as a mere settlement, that option could shorten TTLs: the silent nodes may have stopped later than the others.

**Seed 731.** At `c3314bcd` it loses a lease of 3 s after 0.9 s. The record above attributes that to a gap that takes effect later than its length, which sparing every cell does not cure.
A step now commits an announcement first, and places the gap once every node that can use its time knows that. A transaction of the announcement's epochs that is dated after the gap's earliest end adds the length to its TTLs.
Such a cell can last longer by the step. Refusing those writes instead would let the metadata range block all others, and would miss transactions that a recovery dates later. The metadata replicas finish an abandoned step.

**The restore.** No TTL gives a cell that is dated within a gap of the target both its write time and its expiry. The target must be new anyway, so one that has stepped is refused.

**The planted bug** `clock-settled-by-one-range` replaces one line, found by its text. A refactoring had moved that text into the rule for the two replica sets of a move, so the patch planted another bug,
which 1,200 runs of `RandomOutageTest` passed. Both bugs are now planted, and `UncountedOutageTest` and `TopologyTest` detect them.

**Tests.** `ClockGapTest`, whose `stepThatIsInterruptedForLongerThanItsLength…` pins the late gap; `ExpiryTest`; `RestoreServiceTest`; `ClusterTimeChecker`.

**Cost.** A step takes two epochs, and 11 s instead of 6 if a node is down.
