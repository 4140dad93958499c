# What the fixes of 0.8.0 cost the main job

## Method

```sh
bin/benchmark --players 100000 --rtt-ms 1 --train no --jit-seconds 30 --rates 50000 load rates
```

Three nodes of 4 cores on a virtual machine that ran nothing else, with the stock Java driver and no request IDs. The versions alternate, and semicolons separate their runs of 10 s, which show no compaction. No run had an error or a wrong answer.

## The check for copies, by itself

`1ee0bbed` against its parent. The host withheld no CPU time, and a sync took 0.3 to 0.5 ms.

| | Before | After |
|---|---|---|
| Peak, thousand ops/s | 309; 320; 328 | 317; 333; 310 |
| CPU time for an operation there (µs) | 37.8; 36.6; 35.8 | 36.9; 35.1; 37.7 |
| Journaled bytes for an operation | 926; 921; 933 | 951; 934; 952 |
| CAS p99 at 50,000 ops/s (ms) | 5.5; 6.1; 18 | 5.7; 5.5; 5.4 |

It writes 2% more to the journal, and has no other measurable cost.

## All fixes together

**These runs cannot show a difference below about 20%.** The host withheld up to 30% of the CPU time, as given in parentheses.

| Peak, thousand ops/s | 0.7.0 (`c504167b`) | With the fixes |
|---|---|---|
| `ea5cc43f` | 309 (2%); 240 (27%); 200 (23%) | 237 (13%); 184 (30%); 173 (24%) |
| `6b70c205`, on another machine | 253 (31%); 240 (17%); 318 (1%) | 211 (10%); 252 (15%); 374 (0%) |

The median is lower in the first series and equal in the second. The one undisturbed run with the fixes is the fastest of all.
Counts agree better: the medians of the six runs are 8,070 and 7,990 allocated bytes for an operation, and 912 and 923 journaled ones.

The other changes on the request path were not measured by themselves: the crash vectors (`16667d63`), the read budgets (`7b6efc14`), the TTL encoding (`9c40ef5b`) and the statuses (`70515814`). Each adds a few branches or a lookup, and no message.
