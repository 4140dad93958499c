# One admission controller

## Problem

Seventeen limits overlapped on the request path, each with its own queue, timer and fraction of the request timeout. All returned the same error, queries sent pings,
and no simulated campaign reached a refusal by four of them. Trades among 300 to 1,000 players still failed under 10,000 clients.

Unless stated, figures are single runs on one machine of 8 cores that the nodes and the generator shared. Trades ran on three nodes of two loops, 1 ms apart. The machine's
speed varied by up to a factor of two. "Before" is `56760ea7`, or `046f7326` in the first runs.

## Structure

`Capacity` names a request's bottleneck, and `AdmissionController` keeps one queue for each bottleneck. Every fourth simulated run draws small `Limits`, and a campaign fails
unless it reaches each reason and branch. In 3,000 seeds, 871 requests were shed and 452 `Backoff` messages sent.

We expected less code, and got 1,249 lines in place of 1,161, without comments and imports. `RequestIntake`, `VoteDeferral` and `Retransmitter` come on top. Disk reads are no cost here, and processor time only in the size of a batch.

Repetitions no longer wait for a window. One replaces a request that the peer has acknowledged, so it lengthens no queue. Row reads, fetches, notices and copies take only their delays from `Retransmitter`;
barriers and row repair keep their own timers.

New requests at first overtook held ones whenever a window opened. With 100,000 players and 10,000 clients, most runs had thousands of errors. With the window reserved for its queue, two runs had none.

## Conflicts

Thousands of trades a second from a [cheap generator](patches/trade-clients.patch), measured for 1.3 s. Ranges span repetitions, and in the last column the last four versions.

| Players, clients | Before | [Every conflict joins one queue](patches/batch-every-conflict.patch) | Single commands, unless tokens repeat (chosen) |
|---|---|---|---|
| 20, 300 | 6 | 32 to 40 | 31 to 39 |
| 100, 300 | 12 | 23 to 27 | 23 to 31 |
| 300, 300 | 17 to 30 | 21 to 22 | 24 |
| 1,000, 300 | 39 to 43 | 22 to 24 | 32 to 40 |
| 1,000, 10,000 | 38 to 44 | 22 to 23 | 40 to 48 |
| 10,000, 10,000 | 48 to 54 | 33 to 36 | 39 to 58 |
| 20,000 Zipf, 4,000 | 30 | 26 to 29 | 31 to 33 |
| A drop, 5,000 | 33 to 40 | 28 to 32 | 31 to 37 |

Wrong guess: that batches are never slower. They all conflict, so they run one at a time. `bench` hid that, because the driver used the cores that single commands would have.
Without a limit on the other commands, that design also fell to 900 a second with 10,000 players and clients.

| Step | Gain by itself |
|---|---|
| Chains of batches move to one event loop at once, not after a wait of 50 ms | 20 players, 300 clients: 19 → 30 |
| One batch in flight below a backlog of 128 | 100, 300: 16 → 23. Always one cost the drop a quarter. |
| A command joins a batch that has its token, instead of waiting for it | Zipf: 13 and 21 → 33 and 31 |
| Claims last 20 ms longer while tokens repeat | 100, 300: 23 → 27 |
| A small batch waits for half of the last wait | 100, 300: 27 → 30 |
| Not kept: batching whatever has waited for 250 or 500 ms | none |

[`trade-contention`](scripts/trade-contention) with the Java driver, in runs of 4 s with 300, 3,000 and 10,000 clients. Errors are in brackets.

| Players | 0.4.0 | Before | `da710666` | Lowest share of the best |
|---|---|---|---|---|
| 20 | 4.8; 23.8; 21.5 | 8.0; 21.1; 22.1 | 20.7; 31.2; 25.3 | **66%**, of 70% required |
| 100 | 7.1; 20.0; 18.2 | 6.9; 18.2; 18.1 | 17.8; 22.7; 22.8 | 78% |
| 300 | 7.7; 12.8; 0 (25,889) | 11.5; 10.7; 8.2 (10,704) | 15.0; 20.9; 19.4 | 72% |
| 1,000 | 8.3; 9.1; 0 (29,970) | 16.8; 12.4; 12.0 (3,606) | 20.1; 15.9; 15.6 (428) | 78% |
| 10,000 | 13.3; 15.2; 9.8 (4,691) | 16.3; 14.9; 21.0 | 19.8; 25.6; 23.9 | 77% |
| 100,000 | | | 17.5; 18.1 (1,097); 18.2 (2,708) | 96% |

The suspected regression against 0.4.0 with few clients did not show. The errors of the last row were not diagnosed.

## Overload

[`overload`](scripts/overload) has the reproductions of [flow control](overload.md), with a generator that imitates the Java driver's retries. At three times the peak, a profile had only 7% of a loop in
messages of peers. Our explanation is that each iteration started all client input, and so finished one window of requests in hundreds of milliseconds.

| Three nodes | Goodput, as a share of the peak | Normal after |
|---|---|---|
| Before | 26% | 1 s |
| The controller, and unrelated changes in between | 54% | 1 s |
| That, but requests are held for 1 s and never refused at once | 38% | 3 s |
| `RequestIntake` (chosen) | 107%, 104%; 94% with four times the connections | 2 s |

| Other cases | Before | After |
|---|---|---|
| `retries`, 24 nodes | 1%, and errors for 4 s afterwards | 61%, and errors for 6 s |
| `hot-row`, 24 nodes | no error | **35 and 61 errors**, and a p99 of 1.5 s in the first 4 s of the fault; not diagnosed |
| `slowdown` | not run | normal after 1 s |

On 120 machines of one core, with six generators, **the target of 80% and 2 s is missed**:

| Connections to each node | Peak, ops/s | Goodput at three times that | Normal after |
|---|---|---|---|
| 144 | 1,940,000 | 46% | 4 s |
| 144; one generator nearly stalled | 1,710,000 | about 70% | 3 s |
| 24 | 1,270,000 | 71% | 3 s |

The machines' network runs in user space. In the second run it used 73 to 100% of its one core on the five other generators, and an event loop got a third of its machine, so the servers' share of the loss is unknown.
At twice the peak, that run kept about 110%. Five further runs were invalid, because the generators were out of step or the limit, or the nodes cold. Next: [shorter refusals](patches/short-refusals.patch), and passing the time
spent in the intake on to the engine.

## Blocked tokens

A transaction that commits behind a stuck one cannot be aborted, since an unreachable node may have executed both. So it must not commit. The table [counts](patches/count-blocked-tokens.patch), over 120 simulated losses of a
majority, the blocked tokens that no unfinished transaction on the lost range has.

| A vote behind a transaction with other replicas | Tokens | Contended trades on six nodes |
|---|---|---|
| is refused after 100 ms (before) | 162 | |
| is deferred once the token is one timeout late | 41 | within the noise |
| is always deferred | 17 | about a quarter fewer, in noisy runs |
| is always deferred for a single command, and for a batch once the token is late (chosen) | 0 | not measured |

The 0 is partly luck: an `Accept` is never deferred, because two could wait for each other. A batch also blocks the tokens of all its commands. On six processes, [`LostMajority`](scripts/LostMajority.java) found
12 and 0 blocked keys before, and none in three runs after.

## A burst on six nodes

With 4,500 trades a second among 1,000 players, `da710666` did not recover from one burst within the run's 10 s. Three nodes had hidden that, since they defer no vote. Without deferral it recovered in 4 s, with 6,038 errors.

A vote is therefore no longer deferred behind a batch, nor on more than 16 tokens of a loop: recovery took 2 to 3 s with 325 errors, and 1 s with none. Commands that join a batch also bypassed the limit on blocked ones, so
single commands now claim at most 32 tokens while batches have a backlog. With both, three bursts had no error and were over within 2 s, but for a p99 of 291 ms in one further second. The count of blocked tokens stayed 0.
One more run of the cheap generator gave 35,000 with 1,000 players and 10,000 clients, and otherwise no rate below the ranges above.
Only the limit of 16 tokens is kept. With either other change, `allWritesSucceedAfterALargeBurst` refused a write as `UNAVAILABLE`. That refusal was [a starved poll](bugs/K9-burst-of-trades.md).
The kept variant was not run again on six real nodes.

## Open regression: saturated CPUs

`verify` with seed 2, on 3 cores for each version, left more requests unserved at `fdbd2b6` than 0.4.0 did, in all eight pairs: `all-down` 801 and 58 against 90 and 0; `rejoin` 610 and 672 against 0 and 87;
`resize` 5,063 and 4,831 against 641 and 1,944; `ring` 10,609 and 8,152 against 747 and 5,059. On 5 cores both passed, and `resize` took 17% more CPU time and 27% more syncs for a request.
[Two causes](bugs/K16-saturated-cpus.md) have since been removed.
