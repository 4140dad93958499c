# Cluster time without a vote among wall clocks

## Problem

Release 0.4.0 set cluster time to the median of the zones' wall clocks. Expiry, the retention of request IDs and commit timestamps all read it, and
a timestamp in the future stays on its range. The four tests of `ClockIT` failed on that code:

| Input | Result |
|---|---|
| Full stop; two nodes of one zone restart 3 days fast and 1 s apart, with one other zone | A row with a TTL of a day was gone. The tie-break gave the divided zone two votes. |
| Two zones a year fast | The row was gone after 30 s. |
| Full stop; all clocks 3 days fast | The row was gone. |
| Two of three disks lost; the survivor restarts | It waited for a second zone's clock, so `recover-range` could not run. |

## Options

Only the chosen one was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| Repair the tie-break; require all zones; wait longer | Zones share time sources. After a full stop, three days without power and clocks that are three days fast look the same. |
| Count an outage of up to some minutes without proof | Leases expire early by that much under wrong clocks. |
| Catch up at the old slew rate of 10% | Every TTL is 10% short for ten times the length of the outage. |
| Follow the fastest node | chrony slews `CLOCK_MONOTONIC` while it corrects a wall clock, so one node could drag 300. |
| Two deadlines in each cell, so that a step spares newer cells | A new row format, and both times in every transaction, for one rare command. [Gaps](bugs/K6-uncounted-outage.md) later spared them without that. |
| A command that steps back | Timestamps never decrease on a token, so it would repair nothing. |
| On upgrade, step to the highest stored timestamp | It expires the cells of every range that the wrong clocks had spared. |

## Choice

One clock served two purposes. Expiry needs elapsed time, and must never run fast. `now()` needs the date, and must be right soon after the wall clocks are.
They are now [two clocks](../docs/membership.md#cluster-time). The price is that an outage with a reboot of every machine does not count until an operator says so: older cells
expire late, and `WRITETIME` is behind the date.

Three consequences were not obvious at first:

- **Wall clocks had also kept the nodes together.** With a lag they no longer do, so nodes follow the median of their peers' cluster times. A sample is an interval, and a node moves only if it is
  outside; taking midpoints would turn measurement noise into drift. A node may slew 2 ms from its peers, or samples that are a second old would undo all slewing.
- **A suspended machine wakes with both clocks in the past.** On an idle range it could commit a cell that had already expired. Replicas now vote no on a timestamp that is a request timeout old.
- **A range with timestamps in the future stood still**, advancing by a microsecond for each write. At first it counted on from them; it is now [rebased](#two-later-causes-of-early-expiry).

`rondo-client` takes the time of its IDs from `now()`, and would have kept a wrong date until its next query. After a jump it now uses whichever of the two times is nearer to its own wall clock.

## Two later causes of early expiry

**A zone that kept running.** Two zones rebooted while the third was cut off, resumed from their saved time, and then stepped to the third's, over the cells written meanwhile.
All five variants of `zoneThatRanAloneDoesNotAdvanceTimeOfResumedZones` showed a jump of the whole outage.

| Option | Verdict |
|---|---|
| The third zone just steps back | Its own votes and fences would still carry its time to the ranges. |
| Its clock stands still while it is cut off | When a partition of all three zones ends, a write can commit at the stale time before the first ping. |
| It uses no time that another zone has not confirmed within 5 s, and then steps back (chosen) | It can commit nothing alone, so that costs one ping, at most 200 ms, when it returns. |

**A range in the future.** A range that counted on from the timestamps of release 0.4.0 gave its lead to every range that shared a transaction with it.

| Option | Verdict |
|---|---|
| Refuse such transactions | Trades would fail for good. |
| A time for each token of a transaction | Every command, read and backup would need each range's lead, agreed through the topology. |
| An offset on the timestamps of all ranges, from the upgrade on | A range could no longer tell that its time had gone back, and a request whose outcome 0.4.0 had deleted early would apply twice. |
| An offset only on ranges with a lead, and on those that they join (chosen) | Healthy clusters never have it. On rebased ranges, an ID from before the upgrade that has no outcome is unknown. |

A suspended machine also sees every range in its future, so a node rebases only in the 10 s after its start or the upgrade.

## The first seconds after an uncounted outage

Cluster time resumed behind times that nodes had already used. A step, or a transaction over two ranges, then took the difference from the TTL of new cells.
Twelve of the 14 cases of `UncountedOutageTest` failed:

| Cause | Difference | Fix |
|---|---|---|
| The saved time is older than the last timestamp | 3 s, of at most 5 | A node starts its engines only when cluster time has passed its saved time plus the save interval. |
| Time was not saved when it was confirmed again, and a reboot followed | the whole partition, 590 s | A node also saves whenever its confirmed time is more than the interval ahead of the saved one. |
| A node ran alone for its 5 s of confirmation, and the others stepped to it | 4.8 to 7.5 s | It stays unconfirmed until they have reached its time, if that is at most 10 s ahead. |

Resuming 5 s after the saved time would avoid the wait, but after a shorter outage it would expire older cells early. Saving more often only shrinks the difference.
The bound does not include the duration of the save itself.

## Cost

Idle gossip grew from 945 to 963 bytes per node and second at 100 nodes (`GossipTest`). Each node writes its time every 5 s instead of every 10 minutes, and a vote reads the clock once. Neither was timed.

## Evidence

`bin/rondo verify --scenario clock --seed 1`, one run each, with a patch from `rondo-simulator/mutations` applied:

| Patch | Requests | `EXPIRY` violations | Valid requests rejected |
|---|---|---|---|
| none | 72,410 | 0 | 0 |
| `clock-steps-to-wall-clocks` | 67,755 | 416 | 10,089 |
| `clock-full-stop-takes-wall-clocks` | 68,868 | 361 | 10,629 |

The simulator's `CLUSTER_TIME` check finds both patches at seed 2. [`upgrade-after-wrong-clocks`](scripts/upgrade-after-wrong-clocks) left a range of a real 0.4.0 cluster a year ahead: it refused a new
request ID, and a TTL of 5 s did not expire. After a rolling upgrade both worked, a backup succeeded, and a row with a TTL of a day in another range was still there. Before rebasing, a batch over both ranges expired that row; now it does not.

## Two groups confirm different times

Two groups of nodes could each confirm a cluster time, of which only one counted an outage. When they met, the later time won, and cells that the other group had written lost up to the length of that outage.

- A partition that divides zones, with one side powered off for 600 s, made cluster time jump by 600 s with one, two, three and four zones.
- `simulate --ring-changes --cql --seed 45902` at `4f3a9d4` fails `EXPIRY`, as the only one of 12,000 seeds. Three nodes had resumed without counting 7 s. Six more then started together, and cluster time jumped by those 7 s.
  By the code, they had heard from three zones among themselves, and so resumed by their own evidence.

The rules above counted zones, and zones are not what commits. A side that has rebooted cannot tell whether the other is dead or running, so it cannot know the time. Something has to give:

| Option | Verdict |
|---|---|
| The earlier time wins | Cells that the other side has seen expire would return, unless every read that sees an expiry also rewrites the row. |
| The later side stands still until the other arrives | Transactions across the sides would wait for the length of the outage. |
| Time runs only with a majority of the metadata range | Leases would stop expiring in every partition, and the standing side would have to step later. |
| A time for each range | Exact and always available, but a transaction then has a time for each token, which commands, copies and backups must agree on. |
| A TTL that starts once the time is settled | A lease from the first seconds would last until the next sweep. |
| Lengthen such a TTL by what the wall clocks show | A lease would last for the whole outage, and slow clocks would still shorten it. |
| Only a time that is known not to be behind starts a TTL (chosen) | Writes with a TTL are refused while all reachable machines have rebooted and some range has no majority. Nothing else is. |

Only the last was built. It has [two quorums](../docs/membership.md#cluster-time): a majority of some range confirms a time, and a majority of every range settles one. They replace confirmation by another zone and its
exemption, the step numbers, the two timeouts for silent zones, and the resumed and unconfirmed times in pongs. The confirmation is extended only after the save that covers it, so a stalled `fsync` stops the clock's use.

The simulator now checks the rule itself: no confirmed time is 0.5 s ahead of one that was ever settled. `EXPIRY` had found the defect in 1 of 12,000 seeds. The new check failed 6 of 3,000 and then 8 of 4,000 seeds of the first versions:

| Mistake | Fix |
|---|---|
| A joiner and one old replica confirmed a time as a majority of the target set, which the settling nodes had not heard of. | Only deciding sets count, and no answer from a newer epoch. |
| A node promised a ballot, then stepped to a returning minority and confirmed its time, while that minority accepted the ballot. I had judged this race too narrow to matter, but the end of a partition opens both windows at once. | After a promise, a node advances only to a time that is in use. |
| A pong for the previous process of a node passed for a fresh sample, seconds off. Release 0.4.0 has this too. | Each process adds a random offset to the time in its pings. |
| Later, 1 of 3,000 seeds: each node took the earliest time that a round trip of up to 400 ms allowed, and two such steps lost 503 ms. | The middle of a round trip of at most 250 ms, and a proposer does not follow its acceptors back. |

A suspension shows as a jump of the wall clock. Refusing TTLs after one would let wrong wall clocks fail writes, so a node only holds them for one round of pings.
A suspension that stops every clock of a range's majority remains outside the rule: those machines cannot know of it until their next ping.

Idle gossip grew from 963 to 1,053 bytes per node and second at 100 nodes. The wait after a reboot of all machines grew from 5 to 8 s.

## Leads under 15 minutes

Only ranges that 0.4.0 had left 15 minutes ahead were rebased. With leads of 600 s and 15 s, `transactionWithARangeInTheFutureCommitsAtClusterTime` carried the lead to a healthy range, which expires its cells early.
The threshold was that high because a time that resumes from a file of 0.4.0 can be 10 minutes behind right timestamps. Such a time is now unsettled until it has passed them, and a settled one rebases from 0.5 s.
The window of 10 s is gone too: a node judges only the timestamps that it had at its start or at the end of the upgrade.
