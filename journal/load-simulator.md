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
