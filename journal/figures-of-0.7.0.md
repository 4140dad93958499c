# The figures of release 0.7.0

These figures were in the manual before [those of 0.8.0](../docs/performance.md), and have the same [method](../docs/performance.md#method). They are of commit `2f18d8e1`, unless a row names another. No run of the comparison had an error or a wrong answer.

## Against 0.5.0

```sh
bin/benchmark --players 100000 --rtt-ms 1 --train no --jit-seconds 36 load latency purchase read-cas claim trades
```

The hypervisor withheld up to 21% of the CPU time in the first two runs of 0.5.0, and at most 4% in all others. So the medians favour 0.7.0, and the third runs compare best.

| Measure | 0.5.0 (`9d76d9b`) | 0.7.0 | Ratio of medians | Of the third runs |
|---|---|---|---|---|
| Peak, thousand ops/s | 316; 389; 442 | 317; 327; 335 | 0.84 | 0.76 |
| CPU time for an operation at the peak (µs) | 33.8; 29.6; 26.4 | 36.7; 35.5; 34.9 | 1.20 | 1.32 |
| CAS p99 at the peak (ms) | 45; 33; 28 | 43; 42; 38 | 1.28 | 1.36 |
| CAS p50 at 20,000 ops/s (ms) | 2.97; 2.10; 1.97 | 2.10; 2.16; 2.09 | 1.00 | 1.06 |
| The same, p99 | 8.8; 4.7; 2.9 | 3.9; 4.2; 24 | 0.90 | 8.2 |
| Drop by purchase, 5,000 clients, thousand a second | 25.8; 32.8; 34.4 | 48.5; 51.7; 48.1 | 1.48 | 1.40 |
| Drop by read and CAS | 345; 467; 474 | 428; 452; 442 | 0.95 | 0.93 |
| Drop by claim | 447; 433; 512 | 383; 404; 404 | 0.90 | 0.79 |
| Trades among 20,000 players | 45.8; 54.3; 63.5 | 52.5; 53.1; 61.5 | 0.98 | 0.97 |

The cause of the one p99 of 24 ms is unknown.

## The target

This is a single run.

| Case | Result |
|---|---|
| Ten minutes at 200,000 ops/s, 70% of the peak (`9fa440ff`, the experiment `sustained`) | CAS p50 5.3 ms, p99 15.4 ms, p99.9 29.6 ms |
