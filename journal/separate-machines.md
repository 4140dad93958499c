# Runs on separate machines

## Problem

One machine shares a clock, a page cache and a disk between its nodes. It cannot show power loss, a data set that exceeds memory, or a
ring of 300 nodes. [Another entry](figures-of-0.4.0.md#separate-machines) has the figures of these runs. This entry has what they
changed and what they left unexplained.

## Findings that changed the code

- **Decommission closed connections with requests in flight.** Shrinking from 12 nodes to 3 under load gave 72 connection errors. After
  the fix, the same run had none, but one `Overloaded`: a node that had left learned no further epochs while it drained its clients.
- **A restarted node missed committed transactions.** The reply to a restart notice listed only undecided transactions. A campaign
  of 100,000 simulator seeds found it; campaigns of 10,000 had passed. The reply now has committed transactions and the watermark. The
  patch `restart-notice-returns-only-undecided` keeps the bug, and a scenario detects it.
- **A barrier's delay multiplied an outdated timeout by the replica's rank.** The same campaign found a seed whose journal exceeded its
  bound. The timeout alone now bounds the delay.
- **A slow replica set never recovered.** See [flow control](overload.md).

## Errors on joiners

Growing from 300 to 330 one-core machines first gave 33,000 errors in 30 s. Twelve nodes of 2 cores plus three showed the same: a stall of
1.3 s at the moment when all drivers learned the new ring. The JIT compiler took 48% of a joiner's CPU. Streaming and voting had warmed only the replica's code, and the CQL
and coordinator code met its whole load in the interpreter. Cold peer connections, the other guess, cannot be the cause, since a joiner
has used them throughout its moves.

Each driver connection now hears of a join after a random delay of up to 30 s. At 300 nodes of 3 cores, with 27 times the earlier load, a joiner's
connections then rose evenly over 30 s. The change was not measured alone, and it is not enough. In the first join, one of ten new replica sets was still
over its capacity for 20 s; in the second, beside the drop, several were. That one set spent 1.4 cores where it later needed 0.7, lost 0.2 to the hypervisor, and
already served all of its reads as forwarded ones.

[Slow start](slow-start.md) followed from this.

## The first run at 300 nodes

- **The generator was the first limit.** At 12 nodes it cost 20 to 60 µs a request, and at 300 the driver alone cost 140 to 200 and `rondo-client` 60. The latter chooses
  nodes itself, so the likely cause is the driver's query plan, which visits every node; no profile was taken. A rehearsal at 48 nodes did not show it.
- **A closed loop fails at this size.** With uniform keys, all 25,600 batches of the preload gathered on the slowest replica set, which refused
  some for longer than the preload retries. It stopped at 20 of 40 million players. The preload needs a rate.
- **Recovery from overload is slow on hot tokens.** The set that failed at 2,000,000 ops/s held 80,000 transactions, and settled them at about
  150 recoveries a second with its event loop fully busy. That build had flow control but no load shedding.
- **A killed node can overload its two peers.** At 48 nodes, slow machines with 6,700 ops/s each failed most requests until it was back. At 3,600 each they failed none.
- Two of the 300 machines were lost during the preload. Empty nodes at their addresses took over their ranges without a command.
- The median node has about 43 peer connections at any size. A few have one to every node; with 360 nodes, after the joins, the median was 108.

## The second run at 300 nodes

Commit `4ac395b`, nodes of 4 cores instead of 3. What changed in the tools:

- **`ReplicaFirstPolicy`** replaced the driver's default policy. A generator's whole cost at peak fell to 41 µs a request, from 140 to 200 in the first run.
- **The preload backs off**, and fails only when nothing succeeds for 90 s. It loaded 40 million players in 85 s. The nodes were also larger, so the gain of the backoff alone is unknown.
- **An open loop ramps its rate** in the warm-up. Starting cold nodes at the full rate had given errors.

The joins had no error ([slow start](slow-start.md)). Losing a replica did, in two ways that 12 and 48 nodes had not shown.

**The kill.** The survivors took 1.5 times their load for a few seconds, and then refused 40,000 to 49,000 requests a second each, where their set was offered 20,000. The driver
sends a refused read on to the next node, each of which forwards it to both survivors. With 300 nodes, the flow-control windows of the non-replicas add up to
thousands of requests, and a refusal frees its slot at once. The set recovered about 10 s after the restarted node was back. Its hot rows needed 100 s more, while their generator
worked off its backlog. Next: mark a refusal for overload, so that the forwarder neither asks another replica nor reopens its window; and end a query plan after a few non-replicas.

**The zone cut.** One survivor had 1.6 to 2.2 of its 4 cores stolen, and its set failed after 25 s. Transactions in memory rose from 30,000 to 190,000, and then fell by only 45,000
in 90 s, under 1,500 reads a second. Both event loops of each node were fully busy:

| Share of CPU time, on two nodes | Cause |
|---|---|
| 53%, 46% | `Completion.retry` examined every unresolved transaction on every tick of 10 ms |
| 11%, 30% | each `Fetch` scanned all entries of its range |

Iterations of about 200 ms inflated the timeouts, and the resolver's window shrinks with them, so a node started about 20 recoveries a second. `7601073` examines a 64th of a
large backlog per tick, and skips the scan when the token has nothing newer. In the simulator, draining 9,000 transactions took 16 s of real time instead of 20, one run each, with most of it
the simulator's own. **It is unproven on real nodes:** six nodes with one killed and a peer stopped for 78% of the time reached only 39,000 transactions, and recovered within 10 s
with and without the change. The backlog seems to need hundreds of coordinators. Next: repeat that with 48 nodes, and index a token's applied entries.

**Connections.** During the first join the median rose from 55 to 551, in step with the drivers' switch to the new ring. Next: close idle engine connections, as
the control connections already are.

**A gap in `bench`.** It prints its count of wrong answers only after the final check. That check could not finish on the failed set, so 99 generators reported nothing. It now logs
the first 20 at once.

## The third run at 300 nodes

Commit `7277977`. It has the server's changes in [flow control](overload.md) and those below. **They were measured together**, so the share of each is unknown.

| Players divided by ID, 2,000,000 ops/s | Second run | Third run |
|---|---|---|
| Errors from a kill | 345,000 | 710, all on the closed connections |
| Errors from a zone cut | 159,000 timeouts, then 620,000; one set did not recover | 122,000 timeouts and 1,442 refusals; recovered during the cut |
| Generators that finished their final check | 1 of 100 | all |

The kill did not overload its survivors this time, so it says nothing about recovery from overload. Only the one slow set in the zone cut does. Ten generators had the default
policy, whose retries visit every node; in the second run 75 had such retries. A fleet of stock drivers alone was not run: they cost 170 to 200 µs a request against 51.

**Query plans.** A plan now has the connected replicas, and non-replicas only while fewer than two are connected. `rondo-client` had a defect of its own here: it replaced
a dead replica with a random node, and put that node first once both survivors were suspected. "Replicas plus one" was rejected without a trial, because that attempt
reaches the same replicas. With short plans, "connected" must mean that the driver's pool takes requests; a node's count of open connections rises earlier.

In a zone cut at 12 nodes, `ReplicaFirstPolicy` sent requests to silent replicas again whenever a live one had more in flight: 2,056 timeouts, 762 of them 5 to 35 s after the cut. It now
prefers any replica to one with an unanswered timed-out request. At 300 nodes its timeouts ended within 10 s, while the default policy's lasted for the whole cut. The requests of the first 2 s remain.

**Why a join connected every node to every node.** Thirty joiners form ten new replica sets, so a driver that learns the new ring has, for a moment, no connection to any replica of
a tenth of the tokens. It sent those requests to random nodes, and each connected to the replicas. Our policies now use the next nodes on the ring, which are the previous replicas.
With 30 + 3 local nodes of 0.3.0, the median went from 34 connections to 54 with the old policy and to 40 with the new (one run each, on starved CPUs). The default policy still picks random nodes.

**Idle connections** now close after an exchange of two frames without messages. A plain close would make the peer suspect the node and could lose a message. A one-way notice would leak a connection
in each idle period with 0.3.0, which ignores the frame. So only the opener asks, and it keeps using the connection until the answer. At 300 nodes the median rose from 48 to 61 in the join, and was 50
near its end. That load was divided by token, so fewer drivers used each range than in the second run. After a healed zone cut the maximum fell from 248 to 70 within a minute.

**Generators by token.** With 600 busy connections, a generator's echo takes 37 ms; with six, 2.4 ms. The peak rose from 2.1 to 9.8 million operations a second, and at 12 nodes from 207,000 to 431,000. The method
changed, so this shows no gain of the server. Requests in flight matter too: at 12 nodes, 768, 1,536 and 3,000 from each generator gave 232,000, 316,000 and 397,000 ops/s, so the peak may be higher still.
Such generators hide overload. With a zone cut off and one survivor stopped for up to 90% of the time, one had no refusal, only a backlog of 8 s that drained in 10 s. The kill and the zone cut therefore ran both ways.

**The final check** of `bench` now repeats a failed read after all others. Before, its 256 clients all ended up retrying one unavailable range, and the healthy ranges stayed unread.

Unexplained or left:

- Both survivors of the second kill stalled for 0.75 s. In that 2.5 s sample both had a quarter fewer syncs of the usual length, and more idle CPU time, which suggests the link between them. No profile was running.
- The drop timed out 343 requests in the first seconds of its second run, as 5,000 clients of a cold generator started at once. Its first run reached 1.6 s there.
- The node that drives a join has two connections for each node of the cluster, and the first seed had 906 after `admin init`.

## Earlier findings, followed up

- **A cold start with data beyond memory** once gave 852 `Overloaded` errors. A second run had none, with the row backlog under 1 MB. Requests took up to 1.3 s
  in its first 7 s, the slowest on hot tokens, and a write that waits 1 s for its token is refused. That is the likely cause, but it is not confirmed.
- **Nine rows were missing after an aborted preload.** The preload counted started writes as its progress, and retries a refused one 200 ms later, so an abort
  can leave gaps below that count. It now counts completed writes. A preload of 4 million players with over 1,600 refusals ran to its end, and a read of every
  wallet found none missing. An abort without refusals left no gap. The nine rows themselves could not be examined again.
- **A full scan of a small table took over 30 s** beside 16 GB of other rows on a node with little memory. It was seen once, and not diagnosed.
- **Two of 100,000 ring-change seeds never settled.** In 94514, a removed node restarted after every node that it knew was gone; it now also pings its seeds. In
  75156, a new node's only seed left before it answered. No node can repair that, so the simulator now restarts such a node with current seeds.

## The campaigns

[Another entry](figures-of-0.4.0.md#campaigns-and-fault-runs) has the totals. 

**Seeds 38713 and 737544** (`PROGRESS` with wrong clocks). A coordinator that holds no replica commits. The replicas execute and apply the write themselves, and its
`ReadRows` and `Fetch` requests then get no rows and no outcome until the request times out. In both, timestamps are far from the clocks, so the likely cause is that a
barrier passes the transaction at once and evicts it. The traces confirmed that the replicas executed silently. Since `7e1455a` they send the outcome if the coordinator is not a member of the shard, and both seeds pass.

**Seed 43962** (`QUIESCENCE`). Our first reading was that a coordinator resent an applied transaction for ever. That was wrong: the trace has its requests
arriving, but no matching sends. A packet passes all the duplication and delay rules that existed when it arrived, so copies of old requests came in
until 70 s after the last fault, and each refusal counted as activity. The check now delivers the delayed packets first, and keeps its timeout.

**`verify` with two clusters on 8 cores.** The same 328 runs were made at `75434fd` and at `014b6f0`, which stops lowering the collector's priority and fixes an
endless loop in `Link`. Only `AVAILABILITY` failed:

| Commit | Runs, with the share of unanswered requests |
|---|---|
| `75434fd` | `ring` 110 (1.5%) and 124 (7.1%); `ring-outage` 10 (1.2%), 116 (1.2%) and 118 (1.8%) |
| `014b6f0` | `rejoin` 3 (2.0%); `ring` 110 (2.3%); `ring-outage` 132 (1.8%) |

In the six histories that were read, timeouts gather in the 3 to 5 s after several nodes start together, and then end. The machines' load average was 15 to 31. With
one cluster on a machine, 102 new seeds of `ring` and `ring-outage` passed, and so did `ring` 110 six times. That points to cold JVMs on
saturated CPUs, as with the joiners above; it does not make those runs pass.

After the changes in [contention](contention.md#queues-that-converge) and [flow control](overload.md#repetitions-and-futile-attempts), and with the ahead-of-time cache,
330 runs with two clusters on a machine gave:

| Commit | Runs, with the share of unanswered requests |
|---|---|
| `7601073` | `ring` 110 (1.9%); `ring-outage` 10 (7.7%), 109 (1.5%) and 117 (1.1%) |
| `82a6ace` | `rejoin` 10 (7.0%); `ring` 10 (1.9%) and 110 (3.0%); `ring-outage` 10 (5.2%) |

So the failure rate at this density did not fall, although the scenarios without ring changes or rejoins no longer fail. The fix between the two commits is real, and did not change the
count. Seven of the eight failures were on two of the 17 machines, one of them the slowest; those machines also had the same seeds both times. The same scenarios and seeds, but for the two of seed 22, then ran once with one
cluster on a machine, and all 328 passed. A profile of three nodes after a restart was flat: a third event loops, a quarter JIT compiler, a quarter start-up code. [A later trace](history-checking.md#unserved-requests-after-restarts-and-joins) found the causes, and also that these nodes had not used the cache.

At `7e1455a`, 160 more runs without ring changes had two failures, both on one machine, which was the slowest of the ten in the static simulator campaign. We released the
machines before fetching the histories, so only the summaries remain.

After [the fixes that followed from that trace](history-checking.md#unserved-requests-after-restarts-and-joins), the same 330 runs gave the following. The first three rows ran on the same 17
machines, and the last two on another 17. Each campaign ran once.

| Commit | Cache | Unserved, of about 2.6 million | Failed runs | Worst run that passed |
|---|---|---|---|---|
| 0.3.0 | no | 614 | `ring` 104 (2.0%), `ring-outage` 123 (1.2%) | `ring` 110 (0.87%) |
| `fbc063c` | no | 138 | `ring` 110 (1.4%) | `rejoin` 11 (0.34%) |
| `fbc063c` | yes | 43 | none | `ring-outage` 103 (0.29%) |
| `bf96fbf`, with the statement warm-up | no | 47 | none | `ring` 110 (0.70%) |
| `bf96fbf` | yes | 10 | none | `ring-outage` 8 (0.13%) |

`ring` 110 starts three joiners, kills a node and drops 29% of another's frames about 2 s after a cold cluster's first load. Without the cache it remains close to the limit.

**Seed 791581** (`PROGRESS`, at `7601073`). A coordinator's row read was so slow that the watermark passed it. The replicas had executed and evicted its write, and it copied that
outcome in its catch-up without answering the client. Catch-up now passes such an outcome to the coordinator. A catch-up from a snapshot, or a transaction over several tokens, still ends in a timeout.

**Seed 565049** (`BOUNDED_RESOURCES`, at `7601073`). The check counted the journal's files before the row store's next flush, which that seed has every 2 s. It now waits for one, and
keeps its bound. Both seeds pass at `7601073` with their fix alone, the first with the fix limited to that transaction so that the schedule stays the same.

## 330 local nodes

At `bf96fbf`, the run of 300 + 30 nodes was first made on 21 cores, and failed 416 requests during the join. On the 29 cores of the earlier runs it had no error. Its CAS p50 / p99 was
91 / 493 ms, against 10 / 205 ms at `82a6ace`. The generator's one session was nearly saturated, the script was rewritten, and the host's speed varies. The versions did not run side by side, so a regression is not excluded.
