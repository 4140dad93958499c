# Credits from replicas

## Problem

A sender's window started at 1,024 requests, and halved only after a ping had taken 250 ms. By then every coordinator had sent its part of a burst, and the replicas worked for seconds on requests that had expired (K9, K10).
Counts of messages by type showed further load that only saturation causes: repeated pings, hedged reads, recoveries, and reminders to lagging replicas (K21, K24).

## Design

Each pong carries a credit and the replica's queueing delay, which is the lateness of its timers. `CreditIssuer` grants every peer what the busiest one sent within the target delay of 100 ms, times a headroom of 1 to 4.
That needs no count of senders, and takes from the busiest peers first. Responses acknowledge requests, so a small window needs no further pings. `Backoff` became a credit of 0.

| Rejected without a trial | Reason |
|---|---|
| The measured service rate, divided among the senders | Two replicas send most requests, and hundreds of other nodes few. Equal shares would throttle the two on long links. |
| A rate without acknowledgements | A paused replica would collect an unbounded backlog. |
| A target of a few milliseconds | A crowded machine has such delays without overload. |

## Each step

Failed requests in simulations with the loads of the bugs' tests, on one seed unless a range is given. Each row includes those above it. K24 counts the joint phase.

| Step | K9, of 50 | K10, of 50 | K21, of 1,000 | K24, of 600 |
|---|---|---|---|---|
| Before | 21 | 49 | 46 | 107 |
| Recoveries and hedged reads wait for four times the queue delay | 15 | 48 | 8 | 61 |
| But for at most the longest timeout, so that a dead node fails no request | 15 | | 31 | 107 |
| Credits, with pings spaced by the credit | 0 | 0 | 4 | **263** |
| Pings spaced by the queueing delay instead; no hedge to a replica that is too slow to help | | | 0 | 3 |
| That delay comes from the pong, with a factor of 8; three seeds | 0 | 0 to 1 | 0 to 4 | 0 to 31 |
| No reminders to a replica that has not read the last; a factor of 4; three seeds | | 0 to 1 | 0 to 1 | 0 |

**K24's cause in the simulator** was load that the joiners' slowness created. Thirty coordinators met them with initial timeouts, and sent three times as many pings as proposals. Every late read was hedged to both joiners.
Credits alone made that worse, since each coordinator sent too few requests for any window to bind.

## What failed

- A delay that the sender derives from the round trip counts a slow sync as a queue. Pings then became so rare that `largeBacklogDrainsInFewRoundTripsOfSlowPeers` failed.
- Lateness is visible only while a timer is due, and only after the work. One replica granted 373 requests of 8 ms each. A ping now starts a timer, and only requests whose work the delay includes raise the credit.
- Small windows exposed a livelock. A resumed command returned to the backlog of `ConflictScheduler`, started, found the window reserved, and was held again, all in one iteration. A held command now keeps its claims and its turn.

## Real nodes

All ran on 4 CPUs of a machine with a load average above 70, whose speed varied twofold. Each figure is one run, and "after" includes [forwarding](preferred-coordinators.md) and unrelated changes.

| Case | Before | After |
|---|---|---|
| [`overload peak`](scripts/overload), 3 nodes on 2 CPUs: peak; goodput at three times that | 73,800/s; 107% | 64,300/s; 93% |
| The same: seconds with errors after the overload | 3 | 3 |
| 3 nodes join 30, at 100 trades a second with [`faults-under-trades`](scripts/faults-under-trades): errors; longest wait | 0; 1.0 s | 0; 1.8 s |
| 30 cold nodes, from their start through the preload of `bench`: refusals; timeouts | 0; 5 | **267; 56** |
| The same at 100 trades a second: median of each second's p99 | 100 ms | 60 ms |

With that script, 1,000 Zipf trades a second on six nodes had no error and no wait above 0.9 s through a clock offset, a pause and a kill. Their p99 was 150 to 360 ms even without a fault, so that says nothing about its ratio.

**`verify --scenario ring,resize,rejoin,all-down --seed 2` on 3 cores does not pass reliably.** Unserved requests, with the failed runs in bold. The builds did not run in turn, and the machine's load changed, so the table neither shows nor excludes a regression.

| Build | `ring` | `resize` | `rejoin` | `all-down` |
|---|---|---|---|---|
| Half an hour before the credits | 1 | 2 | 0 | 0 |
| Their parent, `163f212f` | | **735** | | 0 |
| With credits and forwarding | 18; 3 | 24; 19 | 0 | 0 |
| With all later steps | 53; **136** | **545**; 16 | 0; 0 | 0; **142** |

Every failure came in a few seconds in which cold nodes took their load. Next: alternate the parent and the last build on a quiet machine.

## Cost, and what remains

- A loop that is late because of other processes grants as little as one that peers have overloaded. A burst on a cold, starved cluster is then refused where it used to finish late, as the fourth row shows. A higher `minCredit` was not tried.
- While nodes of 0.6.0 remain, every window is 1,024 requests, and their `Backoff` is ignored.
- The cost to the main job was not measured on a quiet machine. Neither were the surge, 24 nodes at three times their peak, the loss of a zone, and the join of 30 nodes to 300.
- A third replica that is saturated still gets every message (K20).
- Admission has not shrunk: forwarding added more lines than the removed modes had. Byte budgets in place of `LargeRows`, `LargeRowTokens` and `CostPredictor` were not started.

## When to refuse at once

On 12 machines, stock drivers got 2,900 `Overloaded` while a node was down or returning, many in seconds whose p99 was below 500 ms. A queue for busy replicas refused at once when it had *existed* for 500 ms, however short its waits.
We infer that this caused them; the logs do not name the reason.

Each cell is one run of [`overload peak`](scripts/overload): three nodes on 2 CPUs, with a peak of 81,000 to 108,000 a second.

| An overload starts when | Lowest second at three times the peak | Goodput | The last failed request was sent, after the end |
|---|---|---|---|
| a request has expired | 1,385; 19,293 | 53%; 50% | 0.7 s; 3.0 s |
| a request has used half of its time (chosen) | 24,364 | **57%** | **2.6 s** |

With the first rule, the queue grew to `max_requests`, and the requests that it then started had mostly timed out at their clients. The cost of the second is that the first refusals come a little later than before.
The old rule gave 57,000 a second in a run whose peak was measured cold, so it is neither shown nor excluded that it does better.

**The goals of 90% and 1 s are missed.** The earlier 93% compared with a peak of 64,300, which was presumably measured before the JIT compiler had finished. In a profile of the overload, the compilers took 21% of a node's samples and the collector 9%.
Errors also last because a request that is refused after 1 s waits at its next node until the driver's timeout.

A surge from 32 to 80% of the peak caused no error in three runs on warm nodes. Two further runs failed requests: about 45 s into the load, the compilers take half of these CPUs again, presumably after the first flush.
