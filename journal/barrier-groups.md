# One barrier for many ranges

## Problem

Each range has its own barrier: 12 messages between its three replicas, and nine journal records. On three nodes with 4,096 ranges and 20,000 ops/s, those are a sixth of all messages.

## Options

| Option | Design | Code |
|---|---|---|
| Separate | A barrier for each range. | `ab5c67f0` |
| Groups | The ring has 16 groups of adjacent ranges. Those of a group and a replica set have one initiator and start together, so they share frames, syncs and wake-ups. A single group would evict a whole second's transactions in one step. | [A patch](patches/barrier-groups.patch) of that commit |
| Batches | As groups, with one message for each peer and one journal record in each step. The rules, bounds and digests stay per range. A range with exceptions or a new epoch has its own record, and the transport splits a batch for a peer that runs 0.4.0. | [A second patch](patches/barrier-batches.patch) |
| Bound | Separate barriers with only 16 ranges on each event loop. It stands for a design that also shares all state of a group, and its periodic visits. | `--ranges` |

The simulator has at most eight ranges, so the batches were checked with `GROUP_COUNT` at 1: 2,000 seeds, and 600 with ring changes, had no violation. They were not run against 0.4.0.

## The engines alone

`JDK_JAVA_OPTIONS="-Drondo.rate=5000 -Drondo.uniform=true" bin/compare-engines`, and likewise for the other rows. The rate is that of one of four event loops. Figures are for one operation, summed over three engines.
Counts are deterministic; CPU times are relative to separate barriers, in two runs on a shared machine.

| Cluster's ops/s, keys | Figure | Separate | Groups | Batches | Bound |
|---|---|---|---|---|---|
| 20,000, Zipf | Messages | 4.37 | 4.38 | 3.75 | 3.73 |
| | Bytes journaled | 749 | 749 | 723 | 713 |
| | Syncs | 0.848 | 0.819 | 0.819 | 0.815 |
| | CPU | 5.5; 5.7 µs | 1.01; 0.97 | 1.00; 0.96 | 0.72; 0.67 |
| 20,000, uniform | Messages | 4.43 | 4.44 | 3.75 | 3.73 |
| | Bytes journaled | 752 | 753 | 723 | 714 |
| | Syncs | 0.849 | 0.819 | 0.819 | 0.815 |
| | CPU | 5.8; 5.8 µs | 0.95; 0.97 | 0.96; 0.97 | 0.68; 0.70 |
| 400,000, Zipf | Messages | 3.62 | 3.62 | 3.57 | 3.57 |
| | Bytes journaled | 707 | 707 | 705 | 704 |
| | CPU | 4.4; 5.2 µs | 1.01; 0.97 | 1.02; 1.02 | 0.99; 0.96 |
| 400,000, uniform | Messages | 3.67 | 3.67 | 3.63 | 3.62 |
| | Bytes journaled | 716 | 716 | 714 | 713 |
| | CPU | 3.7; 3.9 µs | 0.99; 1.02 | 1.01; 1.00 | 1.00; 0.96 |

## A cluster

Three nodes of 2 cores and the generator shared one virtual machine of 8. Syncs took 0.3 to 1.4 ms. The options ran in turn, each on a new cluster, with no error or wrong answer:

```sh
bin/benchmark --train no --cores 2 --rtt-ms 1 --players 20000 --jit-seconds 20 --duration 15 \
    --bench-option --direct --rates 20000,60000 load rates uniform
```

| Load | Figure | Separate | Groups | Batches | Bound |
|---|---|---|---|---|---|
| Zipf, peak | Thousand ops/s | 150; 167; 145 | 174; 170; 154 | 176; 160; 150 | 183; 160 |
| | CPU (µs) | 37.6; 33.4; 37.2 | 32.4; 33.0; 36.8 | 31.9; 34.6; 36.7 | 30.4; 34.6 |
| Uniform, peak | Thousand ops/s | 149; 161; 135 | 133; 170; 172 | 188; 161; 157 | 159; 166 |
| | CPU (µs) | 33.8; 33.9; 34.7 | 33.8; 31.0; 31.5 | 30.3; 32.5; 33.6 | 35.3; 32.2 |
| Zipf, 60,000 ops/s | CPU (µs) | 68.6; 67.1; 66.6 | 65.9; 66.8; 69.9 | 66.9; 67.3; 67.2 | 67.6; 68.7 |
| | CAS p99 (ms) | 57.5; 14.2; 132 | 21.1; 18.8; 14.0 | 17.5; 18.0; 21.1 | 14.7; 15.2 |
| Zipf, 20,000 ops/s | CPU (µs) | 193; 195; 185† | 189; 191; 197 | 193; 182†; 193 | 195; 194 |
| | CAS p99 (ms) | 8.6; 7.0; 11.6† | 10.0; 6.6; 7.1 | 5.8; 10.9†; 6.1 | 8.1; 6.5 |
| Uniform, 20,000 ops/s | CPU (µs) | 179†; 199; 202 | 197; 196; 199 | 196; 198; 196 | 192; 195 |
| | CAS p99 (ms) | 16.8†; 8.0; 7.4 | 7.4; 6.0; 6.2 | 6.9; 7.2; 6.8 | 7.9; 5.2 |

† marks over 10% of steal time. Separate barriers had the lowest median peaks, by 6 to 12%, and the two worst p99s. But the runs overlap, and the engines alone explain under 1% of that,
and alternating runs of 25 s on a quiet machine, with nodes of 4 cores, did not repeat it: 400; 456; 447 thousand ops/s with separate barriers, and 407; 392; 429 with groups. CAS p99 at 150,000 ops/s was
7.5; 7.1; 7.5 ms against 7.7; 6.8; 6.8. An earlier pair with 100,000 players had peaks of 141 and 141 on Zipf's distribution, and 169 and 101 on uniform keys, for separate
barriers and groups. The nodes were a third idle in that last run, for an unknown reason.

## Decision

Barriers stay separate. At a low rate, batches save 15% of the messages and 4% of the journal, but at most 0.3 of 195 µs, and they add a message type and a record type. Even the bound saves under 2 µs there, and 0.2 µs at peak. In a
cluster of 300 nodes, a node holds about 40 ranges across all its loops, so there is little to share.

The wrong guess was that the wake-ups of barriers cost a tenth of the CPU time at a low rate. Their messages and records already travel in the frames and syncs of requests: groups removed only 3% of the syncs.
