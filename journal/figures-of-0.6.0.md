# Cost of the fixes in 0.6.0

Commit `a9101e3`, with `bin/benchmark --players 100000 --rtt-ms 1 --train no --jit-seconds 25 --duration 15 load latency trades`.

| Measure | 0.5.0 | 0.6.0 | Ratio |
|---|---|---|---|
| Peak, thousand ops/s | 397; 402; 430 | 171; 177; 194 | 0.44 |
| CPU for an operation at the peak (µs) | 29.4; 29.2; 27.4 | 68.2; 66.4; 60.5 | 2.27 |
| CAS p50 at 20,000 ops/s (ms) | 1.99; 2.00; 2.00 | 2.22; 2.18; 2.17 | 1.09 |
| The same, p99 | 3.15; 3.03; 3.23 | 26.8; 26.6; 26.6 | 8.44 |
| Trades among 20,000 players, thousand a second | 60.3; 64.0; 62.1 | 50.6; 54.1; 49.5 | 0.81 |

No fix was timed alone. The p99 probably shows the [20 ms](bugs/W76-repeated-speculative-cas.md#cost) for which a CAS without a request ID waits if it fails after an equal one of its Java session has won.
Writes without a request ID now store a receipt,
and a thread writes the journal. These runs end before any receipt expires; [their deletion](bugs/K7-expiring-rows-fill-the-disk.md) lowers the peak further.
