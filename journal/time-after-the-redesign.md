# Separate machines after the redesign of contention

## Questions

Do a drop and a market among live players reach their targets on 36 uneven machines, and does a drop's cost stay the same on 300? What does a lost or returning node cost there?
The simulator's costs are estimates, and one machine cannot give 36 nodes their own cores and links. So 36 machines come first, and the full size is repeated once.

## 36 machines

The script and the machines are those of [the first run](time-at-full-size.md#method), with `FOUNDERS=36 JOINERS=0 TRADERS=2 TRADE_RATE=1600 JOIN_SECONDS=40 PLAYERS_PER_SHARD=200000 STOCK_POLICY=1`.
The main job sends 240,000 operations a second through the stock driver. The drop's buyers and the market's players are among its players, and half of the buyers also trade. Each column is **one run** on other hosts,
whose noise the floor shows. No answer was wrong. [The last summary](scripts/full-size/summary-36-machines.txt) has all figures.

| | [Slices](slices.md), [omission](batch-omission.md), [reports](progress-reports.md) (`e3ccefb8`) | And [homes](homes.md) (`d27840c7`) | And their tuning (`a210b54a`, with the later reports) |
|---|---|---|---|
| The floor's CAS p99 at the median replica set (ms) | 17 | 35 | 69 |
| The main job's CAS p99 beside trades (ms) | 24 | 65 | 89 |
| The drop of 5,000 clients: a second; failed | 4,240; 22% | 9,490; 2.1% | **14,960; none**, but 130 in the 5 s of warm-up |
| The main job's p99 beside it | 208 | 116 | 82 |
| The market of 3,000 clients: a second; failed | 8,690; 4.8% | 3,950; 28% | 6,010; 9.5% |
| The main job's p99 beside it | 99 | 108 | 1,221, from one generator; 76 at the median one |
| A lost node's replica set: p99 before; while down; at the return | 29; 91; 83 | 47; 206; 189 | 35; 146; 283 |

Release 0.7.0 sold 1,070 a second on 36 machines, of which 77% failed, and its market fell to 2,400 with 30% failed. That was another script with less load. Each run showed something that the simulator had not:

1. The drop's home moved over three replica sets, with up to three coordinators at once. Replicas now name the home.
2. Half of the home loop's time went to answering queries, because each computed the timeouts of all 1,000 tokens of a batch. The simulator charges a fixed time for a message, so only a profile showed it.
3. The market ran at 10,000 to 13,000 a second as single commands, and then tipped into batches of about two trades. `977f9e86` stops noise and sparse batches from spreading that mode.

**What stands in the way of 20,000 purchases a second** is the home's one event loop. It was about 80% busy, on a machine whose other loops and tunnel share its four cores. Its profile is flat: evaluation 25%, forming batches 17%, replies 14%.
The errors at a node's loss were on its connections, but its replica set has three to eight times its p99, not twice. That is [the tail at twice the rate for each core](tail.md).

### The market after the last change

One cluster at `7776436d` ran six markets of 18 s beside the same load, and [switched the chain length](patches/chain-limit.patch) from which a token is contended.

| Chain length | Trades a second (failed) |
|---|---|
| 12, as released | 10,600 (2,460), the first and cold one; 17,200 (4) |
| 40 | 21,800 (2); 21,200 (0) |
| Unlimited | 15,900 (0); 18,600 (1,969) |

So the rate is above 10,000, but trades still fail. 40 looks better here, and was not taken: 24 cut a dense simulated market to a third, and broke three tests. The limit should follow what a batch would save.

## 300 nodes

**One run** of the source of `ab4ac8fb`, with the method of the first. It took 593 core-hours, and the four smaller runs 127. [The summary](scripts/full-size/summary-0.8.0.txt) has all figures.
**The hosts were much noisier**: the floor's CAS p50 / p99 at the median replica set was 14 / 50 ms, against 7.1 / 28, and the median node lost 0.63 of its 4 cores, against 0.23. So latencies compare only with their own floor.

No answer was wrong in 757 million before the overload. **The final checks of 11 of the 100 generators are incomplete**, because a query timed out; the cause was not traced. Two machines had broken links at the end.
The drop's generator took 95 s to read its buyers, so **the drop overlapped the node's loss**, and each disturbs the other's figures.

| Phase | CAS p50 / p99, all (ms) | CAS p99 of a generator: median / 90% / last | Errors of the main job | The same for 0.7.0: p99; errors |
|---|---|---|---|---|
| The floor | 14 at the median set | 50 / 86 / 137 | | |
| The main job | 14 / 78 | 55 / 112 / 166 | 0 of 59 million | 39; 46 |
| With trades | 16 / 103 | 63 / 123 / 356 | 1 | 47; 111 |
| And the market | 20 / 241 | 79 / 187 / 2,114 | 11 | 63; 628 |
| And the drop, with a node down | 16 / 139 | 58 / 149 / 1,098, the lost node's | 0, after 486 at the loss | 3,441; 34,609 |
| The node returns | 16 / 101 | 65 / 130 / 344, its own | 21 | 54; 79 |
| 30 nodes join, in 70 / 87 / 128 s | 16 / 106 | 88 / 142 / 234 | 279, nearly all at one generator | 62; 1,251 |
| 12 million ops/s offered | 110 / 15,073 | 1,040 / 9,962 / 21,365 | 4.4%; 10.95 million served | 8,061; 0.6% |

| Other load | Served | Failed | 0.7.0 |
|---|---|---|---|
| **The drop** | **9,150 a second** | **none**, after 54 in its warm-up, when the node was lost | 54; 98.6% |
| The market | 9,500 a second | 1.4% | 14,000; 0.6% |

Without contention, the median replica set is within 1.1 times the floor's p99. Its node spends 0.84 cores in event loops, 0.17 in other Java threads and 0.86 in the kernel and the tunnel, and idles for 1.3. It sends 32,000 TCP segments a second, against 47,000.
The last machines are last because their hosts withhold CPU time (correlation 0.67). The drop no longer fills the network: 43,000 segments a second and an ICMP p99 of 24 ms, against 121,000 and 460 ms.

**Worse than in the first run**, with no way to separate the code from the hosts:

- The market. It still makes 2,400 anchored proposals and 82,000 queries to coordinators each second.
- The lost node's replica set, whose p99 was 30 times its usual one beside the drop, and 10 times at the return. It was 4 and 13 times, without a drop. Whether the drop causes that is the first thing to find out.
- The overload, where nearly all errors were requests that the generators could not send.

## The bugs' scripts

At `ab4ac8fb`, on ten CPUs of a busy machine: U250 and U222 passed twice each, and U252, U253, X205 and X206 once. **U251 failed three times**, with 4.7 to 5.3% of 5,700 to 6,100 trades a second, although its rate no longer decays.
Flow control did not shrink: the source of `rondo-protocol` grew by 4,300 lines.

## The model checker

`model/src/slice.rs` has the rules of slices and omission. Six `-sliced` scenarios passed 500,000 random schedules each, with barriers, moves or reboots, and all seven `Slice*` mutations were caught within 5,156 schedules.
The seventh scenario found [W412](bugs/W412-fast-path-after-higher-accept.md), which is older. The loss of an anchor's range is not modelled.
