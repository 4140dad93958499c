# Trades, drops, batches and large values

The goal was twice the rate of 0.4.0 for trades, and for purchases in a drop. **Both miss it.** Request IDs and batches come close to it, through the changes to the engine and the row store.

## Results

`bin/benchmark --cores 2 --rtt-ms 1 --players 20000 --concurrency 2048 --train no`, in thousand operations a second. The runs last 12 s on pinned CPUs of a busy machine, with the stock driver, and 15 s
on a machine of 8 cores, alternating, with `--direct`. That is too few and too short for more than one digit. No run had an error or a wrong answer.

| Workload | 0.4.0, busy machine | Now | 0.4.0, 8 cores | Now | Ratios |
|---|---|---|---|---|---|
| Main job | 98 | 191; 216 | 82; 92 | 137; 196 | 1.7 to 2.2 |
| With request IDs | 81 | 173; 174 | 55; 78 | 113; 129 | 1.7 to 2.2 |
| Trades | 20.1 | 28.2; 31.8 | 14.1; 19.2 | 25.7; 28.5 | 1.4 to 1.8 |
| Purchases | 18.8 | 22.2; 22.6 | 15.0; 16.0 | 18.2; 19.2 | 1.2 |
| Batches | 8.3 | 16.5; 18.4 | 6.0; 8.0 | 13.3; 12.6 | 1.6 to 2.2 |
| Values of 100 KB | 3.1 | 4.6; 5.2 | 1.3; 2.3 | 3.9; 3.9 | 1.5 to 3.0 |

## Where the time goes

Shares of one node's CPU time, from async-profiler.

| Workload | Largest parts |
|---|---|
| Trade | Applying its six rows: 22%, in the row cache (9), the write buffer (9) and the scan index (4). Binding and evaluation: 6%. No method has more than 6%, and the largest are first loads of memory. |
| Purchase | The nodes use 3.4 of 6 cores: the limit is the chain on the hot token, in which a batch of 67 takes 3 ms. |
| Large value | Waiting for and reading sockets 22%, sending 16%, and a dozen copies of 1 to 4% each. |
| Main job | Everything under `rondo-cql`, including routing and the response: 15%. No method has more than 0.7%. |

## Trials

| Change | Result | Kept |
|---|---|---|
| A transaction's entries are sorted, instead of searched linearly | The search fell from 2.2% to below 1% in transactions of 500 tokens. Nothing in a purchase. | yes |
| No stream in `Learner`, and no hash set for a single command in `Program` | A trade allocates 21.2 KB instead of 24.1. The rate rose by 13%, but so did that of batches: noise. | yes |
| Outcomes stay below the rows in the write buffer's tree (`patches/outcomes-below-rows.patch`) | The buffer took 9.2% of a trade, against 8.5%. The guess that outcomes deepen the rows' paths was wrong. | no |
| Purchases without the spacing of iterations (`patches/purchase-variants.patch`, one run of 7 s each) | 20,100 a second, against 19,800 | no |
| Batches of twice the size | 20,200 | no |
| Two batches in flight for each coordinator | 23,700, but only this run had no steal time. The builds before and after the limit became one gave 22,000 and 22,200. Worth a longer run. | no |

Not built:

- **Larger batches while the loop has no other requests.** That would speed up the benchmark, and no real drop.
- **A shorter command or outcome.** The main job now journals about 500 bytes an operation, which is its target. A stored outcome has a value of 11 bytes, of which 8 are the fingerprint.
  Shared key prefixes would save a few dozen bytes of a trade's command, for a second format beside that of 0.4.0. The trade journals 5.2 KB because each engine that has one of its tokens
  stores the whole command and the whole outcome.
