# Event loops that share threads

## Problem

On three nodes of 4 cores, a fifth of the peak took 70% of the cores: 165 µs an operation, against 36 at the peak. And `Pacer`, which kept that figure from being higher, added a millisecond to a CAS. A model did this work.

Unless stated, figures are from a quiet 32-vCPU AMD EPYC guest: three nodes of 4 cores, 1 ms between zones, syncs of about 0.3 ms, 100,000 players with Zipf keys, and `bench --direct --sessions 8`.
Settings alternate every 0.5 s within one run of [`measure_loops.py`](scripts/measure_loops.py), and a cell is the median over 6 to 12 turns: CPU µs an operation; CAS p50 / p99 in ms.
Such medians hide stalls. Whole runs of this kind say nothing about them either, because the generator often stalled while it logged its requests. No answer was wrong.

## What an operation costs

For each operation and all three nodes, by [`count_loop_costs.py`](scripts/count_loop_costs.py). The job is 60% reads, which need 2 messages, and 40% writes, which need 6. Reads and writes were not counted apart.

| | 50,000 ops/s, paced | The same, with shared threads | 190,000 ops/s, paced | The peak, not paced |
|---|---|---|---|---|
| System calls of the loops | 6.5 | 5.8 | 1.05 | 0.33 |
| Sends; receives | 2.3; 2.1 | 2.1; 2.0 | 0.42; 0.41 | 0.15; 0.12 |
| Calls of epoll | 1.5 | 1.6 | 0.12 | 0.05 |
| Context switches of the loops | 0.66 | 0.25 | 0.075 | 0.03 |
| Wake-ups of a loop by another; by the journal | 0.18; 0.13 | 0.11; 0.07 | 0.001 | 0.003 |
| Timers started | 0.81 | 0.35 | 0.064 | 0.013 |
| Syncs | 0.18 | 0.19 | 0.040 | 0.020 |
| Pure TCP acknowledgements, as a share of the nodes' segments | 16% | 13% | 10% | 5% |

Three quarters of all requests cross to the token's loop and back. The injected delay adds a timer and often a wake-up to each frame, which a real network does not.

In a profile of two loops at 25,000 ops/s on a busy machine, sends took 14%, the journal's thread 14%, sleeping 10%, receives 4% and Netty's buffers 4%. The engine, CQL and rows took 64 µs instead of 24, presumably on cold caches.
All periodic work together took 3%. So there is little that nobody waits for: **a thread that never pauses spends 55 to 95% of a core at any of these loads, on smaller batches.**
[The floor](roofline.md#the-floor) does the same, with 0.55 cores for its one thread at 20,000 ops/s. Only longer waits or fewer threads lower the cost.

## Options

| Setting | 20,000 ops/s | 50,000 | 100,000 | 190,000 |
|---|---|---|---|---|
| Four threads, paced, as before | 371; 2.2 / 4.4 | 167; 2.9 / 6.0 | 88; 3.7 / 8.0 | 56; 5.7 / 17.7 |
| Four threads, not paced | 368; 2.2 / 4.3 | 187; 2.5 / 5.9 | 109; 2.6 / 6.5 | **62; 4.5 / 12.2** |
| Two threads | **264; 2.1 / 3.7** | **127; 2.4 / 4.7** | 67; 3.1 / 7.6 | |
| One thread | 175; 2.3 / 4.9 | 73; 4.6 / 8.8 | | |

The first three columns are one run of [this patch](patches/thread-count-variants.patch), on the first version of `f69eff19`. The last column had steal time, and is from a run of [an earlier one](patches/deferred-apply.patch), as is the single thread at 50,000, which was a node with one loop.
At the peak, pacing made no difference beyond the noise. **Fewer threads beat pauses in both CPU time and latency**, so `Pacer` is deleted.

| Not kept, each against its own run's default | Result |
|---|---|
| An `Apply` that no known transaction awaits travels with the next frame, or after 1 ms | 4% less CPU time at 20,000 ops/s, none at 50,000, and a p50 of 6.3 instead of 5.7 at 190,000. Presumably reads at other replicas wait for it. |
| Syncs at least 0.5 ms apart | 2% less CPU time, and 0.1 to 0.5 ms more at the median |
| Pacing of every iteration | 14% less CPU time at 50,000, and 0.4 ms more |
| Pinned loops with a slice of 0.5 ms, not paced | 4.9 / 14.3 against 4.5 / 12.2 at 190,000 |
| One thread at the lightest loads | A third less CPU time than two, and a worse p99 than before |
| No pure acknowledgements | Not built. Linux sends one when a read empties a socket that has received two small segments. They took 2% of the profile. |

Pings already travel with requests, and pongs with votes.

## Design

A loop keeps its engine, queues, sockets and timers, and only its thread changes. A thread runs each step of an iteration for all of its loops, and holds a guest's lock for one step. So nothing inside a loop knows of the change.

- Netty's executors are bound to a thread, so `ChannelExecutor` drives its `IoHandler` instead. A thread cannot wait for several of those, so it polls its guests' sockets every 200 µs.
- A guest sends through its host's peer connections, by the path of [shared connections](peer-connections.md), and keeps its own open.
- `ThreadCountPolicy` halves the threads after 100 ms of frequent iterations of under 100 µs. All threads return once shared iterations take 400 µs, once the load is light, or once a thread has not finished an iteration for 2 to 4 ms.
- A wrong first guess was to judge the mean alone. The coordinator of a drop has many short iterations between its batches, so one of 3 ms now prevents the halving too.

Four threads became two at 20,000 and 50,000 ops/s for over 90% of the time, and stayed four from 80,000 on. With the count changed at random 42,000 times, three loads of `verify --hosts` passed while a node was killed and restarted.

The loops' threads also lacked the thread-local caches of Netty's allocator, which requires a thread with a `Runnable`. The shared pools took about 1% of the profile; the gain was not measured.

**Cost.** From about a quarter to two thirds of the peak, a node takes up to a quarter more CPU time than with pauses, so [background work](background-budget.md) runs at its lowest share until it falls behind.
A blocked task also blocks the own loop of its thread, and that loop's connections. A node with all its threads hands over half the messages of a peer that has two. Nodes of over 4 cores were not measured.

## The result

The finished code against the same tree without it, in three alternating runs of `bin/benchmark --players 100000 --rtt-ms 1 --train no --jit-seconds 18 --rates 200000,50000 load rates`, with the stock driver.
Each rate had 11 s of warm-up and 10 s of measurement. No request failed.

| | Before | After |
|---|---|---|
| 50,000 ops/s: CPU µs | 166; 165; 165 | 124; 130; 124 |
| CAS p50; then p99 | 2.8; 2.6; 2.6. 5.7; 7.8; 5.5 | 2.1; 2.0; 2.1. 3.9; 3.9; 4.0 |
| 200,000 ops/s: CPU µs | 54; 53; 54 | 59; 59; 59 |
| CAS p50; then p99 | 5.8; 5.1; 5.5. 17.5; 12.9; 16.9 | 3.6; 3.3; 3.5. 14.1; 10.8; 11.0 |
| Peak, thousand ops/s | 289; 338; 313 | 327; 340; 296 |
| CAS p99 in that closed loop | 46; 38; 44 | 46; 42; 50 |

**The target of 10 ms at 200,000 ops/s is missed, and ten minutes were not run.** The nodes now use 11.7 of 12 cores there instead of 10.8. A compaction should only enlarge their batches, but the one run that was to show it lost several cores to steal time.

On 3 cores of a busy machine, `verify --scenario resize --seed 2` left 542, 257 and 456 requests unserved without this change, and 727, 236 and 5 with it. Two and one of those runs failed, as did three of three of `ee999e64`.

## The tail at high load

- **The pauses of `Pacer`** were the largest part that could be removed.
- **Waits for a CPU.** At 190,000 ops/s a paced loop waited for 8.6% of its time ([`summarize_cpu_waits.py`](scripts/summarize_cpu_waits.py)): 3.3 for the journal's thread, 1.7 for another loop, and 1.6 for the row writer.
  Of the 1.7% in waits above 1 ms, 1.1 were behind another loop, half of that while a core was idle. The slices of background work caused almost none. No large compaction ran in that trace.
- **The collector** paused a node for 3.6 to 5.4 ms every 3.9 s, which is 0.1% of the time.
- **Long iterations** were mostly chains on the hottest token, on a busy machine at 80,000 ops/s. No checkpoint or barrier stood out. `Engine.assessHealth` visits every range 20 times a second, for 0.6% of the CPU time.

What remains is the chain on the hottest keys, whose every link takes several iterations of the busiest loop. Those shorten only with the cost of an operation.

## One loop and 300 nodes

[`fan-out.patch`](patches/fan-out.patch) has one of four loops exchange a message with each of 299 peers in one process, on a busy machine. A round took 1.8 ms of that loop's CPU time and 1.5 of each other's, which is 21 µs a peer.
So the shared connections already spread the system calls evenly, and the hand-overs cost the coordinator about 1 µs a peer. Its own 75 connections remain: about a tenth of a batch of 1,024 commands for each round.
