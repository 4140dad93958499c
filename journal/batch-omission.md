# Omitting commands from a drop's batch

**Problem.** On 36 machines, 77% of a drop's purchases failed if the buyers also played and traded ([U250](bugs/U250-drop-whose-buyers-also-trade.md)). One refused or late token invalidated or delayed
up to 1,024 commands, and every node received all of them. In [the load simulator](load-simulator.md), `drop-36` sold 2,000 a second, and 64% failed.

**Design.** Only its coordinator can produce the outcome of a transaction with an [anchor](anchors.md). So it may leave a command out without any round, and no recovery needs a fast quorum.

| Class | Job |
|---|---|
| `AnchoredOrder` | Orders each token by a majority of yes votes. |
| `BatchInput`, `InputSource` | One read message for each node. A reader first waits for the dependencies that it knows. If its rows are missing once the token is ordered, a replica that has voted reads again, so the hedge needs no timer. |
| `OmissionPolicy` | When a token is late. |
| `AnchoredProposal` | Executes the commands whose tokens are ready, and returns the others to the queue. |
| `OutcomeProposal` | The round on the anchor, and the answers. |

Rejected on paper:

- **No slow path,** with a timestamp in the future for an outvoted command. That would only make starvation unlikely, and would judge expiry early.
- **Anchors for batches of trades.** After the loss of the anchor's range, a trade could be applied to only one of two healthy ranges. Such batches stay whole.
- **Executing on an undecided predecessor,** to make the chain shorter than a round trip. Recovery would have to examine other transactions.

## Measurements

All but the last table are single runs of `rondo-simulator/load` over 2 to 4 simulated seconds. Differences below 10% are noise. In `drop-36`, a quarter of the machines lose 35% of their time, the drop's coordinator among them.

| `drop-36` | Purchases a second | Failed | Retried a second | Main job's p99, ms |
|---|---|---|---|---|
| Before | 2,000 | 64% | | |
| Slices and omission | 34,500 | 0 | 16,200 | 78 |
| And no recovery of a live coordinator's batch | 33,000 | 0 | 17 | 62 |
| And stable homes, lateness by the median, and a shallower pipeline | 32,900 | 0 | 17 | 43 |
| One buyer, as a control | | | | 32 |

With `rtt=10`, the third row reached only 9,600, because the home moved. Stable homes alone raised that to 26,000.

Each step of the tuning, at a round trip of 130 ms, where a wasted one shows (`drop-after-trades seconds=7 warmup=3 trade:at=2,for=9`):

| Variant | Purchases a second | Failed |
|---|---|---|
| A token is late after two timeouts, and a deeper pipeline needs a wait of under a quarter of the votes' time | 3,240 | 324 |
| Late at 1.5 times the median token | 3,650 | 54 |
| The wait includes the anchor's round instead of that quarter; a retry gets two timeouts | 3,340 | 126 |
| That, and more time for commands near their deadline (not kept) | 3,520 | 122 |
| A retry gets one timeout | 3,550 | 52 |
| The wait is that of the median token, and excluded commands start no batch (chosen) | 4,530 | 2 |

- A timeout is at least two round trips, so the first rule omitted one command a second, and nearly every batch waited for a buyer's trade.
- Each batch takes a round trip on the anchor whatever its size. Batches of 550 and of 45 alternated, because the commands that waited for a buyer in flight counted toward a further batch.
- A fixed depth of four failed `dropOverlapsTheBatchesThatWaitForSlowBuyers`. A depth of two gave the best p99 for the buyers (61 against 90 ms at `rtt=10`), but cannot hide slow buyers.
- After each barrier, a voter's watermark was newer than the reader's, so whole ranges were read twice and omitted. Readers now report their completeness, which raised that drop without trades from 4,900 to 5,800 a second.
- Waiting 100 ms instead of 30 before a silent anchor ends a batch changed nothing in the simulator. It was made for the abandoned batches of 36 real machines, and not measured alone there.

| Final design | Successes a second | Failed | Main job's p99, ms | Busiest loop |
|---|---|---|---|---|
| `drop-300 rtt=10` | 33,900 | 0 | 49 | 77% |
| `drop-36 rtt=6 jitter=8 cpu=2` (two commits earlier) | 21,200 | 0 | 83 | 63% |
| `drop-36 rtt=8 jitter=12 cpu=2`, and the drop's replicas at `cpu=6` | 10,500 | 0 | 200 | |
| 3,000 clients trade among 20 players, on 36 nodes at `rtt=6` | 7,500 | 0 | 261 | 81% |
| The same among 500 | 9,000 | 0 | 184 | 88% |

Real nodes shared ten CPUs of a busy machine, in one run each:

| Run | Purchases a second | Failed | Home loop, µs a purchase |
|---|---|---|---|
| The script of U250, with omission and without timed recovery; beside trades, beside single rows | 4,100; 2,700 | 1.2%; 6.1% | |
| With stable homes and the median rule too | 5,300; 5,700 | 0.0%; 0.0% | |
| [`profile-drop`](scripts/profile-drop), first version, 6 nodes of one loop | 20,400 | 0 | 48 |
| The same, 12 nodes of two loops | 27,600 | 0 | 32 |

In the last run, the home loop spent 30% of its time on evaluation, 18% on forming and proposing batches, 10% on applying outcomes and 7% on decoding forwarded commands.

## What remains

1. **One loop runs every purchase,** at 32 µs. A home that is cold, or gets a third of a core, sells fewer than 20,000 a second, and below 5,000 its clients exceed their deadline. The JVM's training has no drop, and too few nodes for an anchor.
2. **Buyers wait** for two to three round trips of the anchor. Their p99 is 1.3 to 2 times the usual one.
3. **Batches of trades** still send every command to every node and fail as a whole. Their coordinator is saturated at under 10,000 a second on 36 nodes.
4. Commands that read on demand, or an anchor with large rows, take further round trips after the commands are chosen. Nothing is omitted then.
5. No scenario forces a transaction to be applied during a read, which `RowSource.readUnchangedRows` handles. Only one of about 3,000 seeds reached that: a read of an omitted token had old rows under a new label, which no coordinator would have used.
6. The coordinator is larger. The mixing rule and the anchor branches of `Proposal` are gone, but the classes of the first table have about 1,400 lines.
