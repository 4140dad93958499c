# A simulator that shows collapses

## Problem

Real clusters [collapsed under contention](time-at-full-size.md), and the simulator showed none of it: it had at most 24 clients, and work took no time. A run on real nodes takes minutes, needs idle cores, and varies twofold.

## Design

[`rondo-simulator/load`](../rondo-simulator/README.md#loads) runs the same engines, journal and checkers, and adds three things.

- **CPU time.** `CpuMeter` charges each iteration, message, byte, token, row and command. The loop's clock advances with it, and its messages leave when the work before them is done. The costs are estimates from [the profiles](roofline.md), not a fit.
- **Links.** The connections of a machine share its bandwidth in turns of 64 KiB, and drop messages above 8 MiB, as the server does. A single queue for each machine would let one large message delay the pings of all loops.
- **Clients** choose a replica of the first token, and either make one attempt or hedge and resend with a request ID. Commands are padded to the length of CQL's.

Running the CQL pipeline was rejected: the collapses are in the engine, and a request already costs 0.1 to 0.7 ms of wall time.

## Does it agree?

With the code of `ee999e64`. Each real figure is one run.

| Load | Real | Simulated |
|---|---|---|
| Main job at its peak, CPU time for an operation | 36 µs, with the threads that write rows and the journal | 28 µs, in the loops |
| A drop alone, the home loop's time for a purchase | 20 µs | 15 µs |
| 36 nodes, a drop among shared players | 1,070 a second; 77% fail | 2,000; 64% |
| A drop after its buyers have traded, at 130 ms | stays at 3,072 a second | stays at 3,072 |
| Two of six busy nodes pause for 4 s | trades stay at a quarter | at a third, and the drop at 0 |
| Writes of 15.7 MB at 100 Mbit/s | a quarter of the other writes fail, without end | the same |
| Nine nodes, a drop on slow links beside trades | over 1% fail | 0.04% with 2,400 clients, and 5% with 3,600 |
| Nine nodes, 3,000 clients trade among 3,000 players | the rate decays, and over 1% fail | it decays from 29,000 to 10,000 a second, but none fails |

So it finds the mechanisms, and is optimistic where real nodes share cores. On 36 nodes it named the bytes that nobody had traced: 273 kB for each purchase, three quarters of them `Recover`.

## Sizes that nobody tuned to

[`sweep-loads`](scripts/sweep-loads), with one seed and 1 to 4 measured seconds. "Before" is the engine of `ee999e64`, whose clients did not yet pass the server's request intake. "After" is `e03d2878`.
Cells are successes a second, and the share of failures. "4x" means that all work costs four times as much.

| Load | Before | After |
|---|---|---|
| A drop among 20 players; 6 nodes, 4x | 16,900 | 30,100 |
| Among 200, who also trade and play | 7,300 | 21,500 |
| Among 20,000 with Zipf 1.1, likewise | 8,200 | 21,900 |
| Two drops among 2,000 | 10,200 | 20,100 |
| A drop beside trades, round trip 20 ms | 5,900 | 7,500 |
| At 150 ms | 340; 25% | 650; 0.1% |
| A drop on 300 nodes | out of heap in a storm of `Recover`, with more other load | 31,000 |
| 15,000 buyers, above the home's capacity; 8x | 910; 92% | 8,800; 33% |
| The home loses power for 2 s; stock driver, 8x | 2,000; 15% | 4,400; 7% |
| **The home becomes four times slower** under 8,000 a second; 4x | 4,700; 24% | **2,700; 58%** |
| 1,000 clients trade among 20 players; 36 nodes, 4x | 3,000 | 4,000 |
| Among 200 | 1,200; 24% | 3,300 |
| Among 20,000 with Zipf 1 | 1,600; 29% | 3,100 |
| Among 300, at 60 ms | 2,200; 4% | 2,800; 3% |

What the sweeps found, and what is left:

- **A home that slows down keeps its drop** for seconds, although its peers are idle. That is worse than before. The cause was not traced.
- **A lost home** stops a drop for a request timeout, and fails about four times the requests that were on its connections. Commands without a request ID cannot move to another node. With IDs there was no gap.
- **A market runs on one event loop**, however many nodes there are. At 60 ms its loops are idle, and some commands expire in the queue.
- **A pause** left trades at 1 a second in two of three seeds, at 32x. The home was saturated, and its transactions were recovered. A limit on a batch's measured time ended that in four of four.

A cost factor does not scale the limits that are counts, such as 1,024 commands in a batch or 256 requests in an iteration. So a high factor is harsher than a real cluster with that much more load.
At 64x, two seconds of eleven times the load, from clients that resend, left the main job at 2% of its rate until the run ended 7 s later. That was not repeated at a realistic factor.
