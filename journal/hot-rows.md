# The chain of a hot row

## Problem

Against release 0.5.0, the drop by claim was at 0.57, that by read and CAS at 0.49, and that by purchase at 0.76. On twelve machines, purchases fell to 3,100 a second, and 44% failed.
[The earlier guess](saturated-tokens.md) was that the hot token's event loop is short of CPU time. For claim and read-CAS that was wrong: no loop was over 52% busy. The limit is the time of one link in the token's chain.

## Method

One warm cluster [switched between variants](patches/hot-row-variants.patch) every second, under [`compare-variants`](scripts/compare-variants). That was one run for each workload on a quiet machine, with three nodes of four cores,
1 ms between zones, syncs of 0.5 ms and the stock driver. A figure is the median of four seconds, in thousands a second. Release 0.5.0 ran once before each, for 20 s.
**The landed code was not measured there.** It detects a shared chain by the predecessor's coordinator, where the prototype used a wait above 300 µs.

## One token

| Variant | Read and CAS | Claim |
|---|---|---|
| Release 0.5.0 | 440 | 458 |
| Before | 255 | 309 |
| A large batch's outcome is transmitted at once, not at the end of the iteration | 365 | 376 |
| Only: a command that leaves no row counts 1 µs, not 3 | 248 | 326 |
| That, and coordinators that share a chain keep one batch in flight unless the next is full | 312 | 327 |
| All three | 407 | 377 |
| And the proposal is transmitted at once too (chosen) | 411 | 393 |

The iteration that executes a batch also answers its clients and wakes its reads, and the next coordinator waited for all that. A read waits for the whole chain, so three links serve it sooner than six.
A batch of failed conditions now holds its loop for up to three times as long. The effect on other tokens was not measured.

Not built: evaluating a failed condition as a read. The history must record it, or a late copy could apply.

## Purchases

A buyer with two unanswered purchases joined the drop's contended group, and the lowest such token became its home. So the coordinator moved about once a second, and usually lacked the drop's row.
`ContentionDetector` now ignores a token whose chain is far shorter than the command's longest. All variants below include that, and a heap in place of a sorted queue, which had taken 7% of the hot loop.

| Variant | Three nodes | Six nodes of three cores, with anchors |
|---|---|---|
| Release 0.5.0 | 33.7 | 33.3 |
| Before | 38.3 | 30.3 |
| `ReadEarly`: readers do not decode the batch (chosen) | 39.0 | 32.6 |
| And immediate transmission (chosen) | 38.1 | 33.4 |
| And batches of a 12th of the wait; of a 50th | 38.8; 36.5 | 37.5; 28.6 |
| Or three batches in flight | 40.0 | 36.0 |

**The goal of 1.3 times 0.5.0 is missed.** The coordinator's loop is 79 to 89% busy, at about 20 µs a purchase, and its profile is flat but for the workspace's trees, at 12%. A hash table now serves their lookups; that was not measured.
Larger batches were left out, because they delay the loop's other tokens. With one coordinator, anchors no longer cost 40%, so they were not redesigned.

## Purchases on slow nodes

A batch needs a majority of every replica set in up to two rounds, then rows from single replicas, and then its anchor. [`DropExperiment`](scripts/DropExperiment.java) runs in the package of the scenario tests, with 12 nodes and 5,000 clients.
With `-Djitter=40000 -Dpause=400000`, links stall for 40 ms on average, and four nodes are paused a third of the time. Means of four seeds:

| Variant | Purchases a second | Failed |
|---|---|---|
| One or two batches in flight | 3,200 | 29% |
| Five | 4,200 | 22% |
| Batches of 4,096 | 5,500 | 3% |
| Four, and a buyer in flight stays out of the next batches | 7,900 | 3% |
| Eight, likewise | 9,900 | 0.3% |
| Up to eight, spaced by twice their estimated processor time | 9,200 | 0.8% |
| Up to eight, while a batch waits less after its votes than for them (chosen) | 8,200 | 0.4% |

Without the exclusion, a few common buyers chain the batches through remote replicas. **The simulator charges nothing for a batch's size, and so favoured a design that collapsed on real nodes.**
Nine of those shared four busy CPUs, with the C1 compiler alone, `cluster delay --rtt-ms 6 --jitter-ms 20`, and 30,000 buyers. Each figure is one run of 8 to 12 s.

| Build | Purchases a second | Failed | Fast path |
|---|---|---|---|
| Release 0.5.0 | 8,750 | 2% | 85% |
| Before all these changes | 7,100 | 5% | 94% |
| Eight batches, spaced by time (`6cec285b`) | 3,500; 3,500 | 30%; 35% | 24%; 26% |
| The same with two batches | 6,200 | 5% | 56% |
| Batches of one anchor do not refuse each other: eight; two | 2,250; 8,700 | 45%; 0.02% | 24%; 91% |
| That, with the measured depth (chosen) | 8,600; 8,200 | 0; 1% | 97%; 98% |

`StallDetector` took a buyer in a batch of over 100 ms for a stuck token, and refused every other batch with that buyer. After these runs, it also stopped counting a token's own anchored transactions.

A second replica still coordinated 5 to 8% of the purchases there, probably whenever the first seemed 50 ms slower. On twelve machines, `6cec285b` reached 14,800 a second alone and 4,700 beside the main job, where 35% failed. The chosen design has not run on them.

## Trades, flags and locks

**These goals are missed, and nothing was changed for them.** Trades among 20,000 players reached 54,400 a second against 60,800, with all cores busy at 212 against 189 µs.
Writing rows on three replicas takes a fifth of that, and no class more than 11%. Batching independent trades was not built: a purchase in a large batch still costs 159 µs, with one cold token instead of two.

[`repeated-writes`](scripts/repeated-writes) ran the program of the testers, who are models, once for each build on the quiet machine, without a network delay:

| 300 threads | Ratio to 0.5.0 | Extra steps for each request |
|---|---|---|
| Unique values, as a control | 0.75 | none |
| Flags | 0.62 | 0.78 challenges |
| Toggles, each with a read | 0.66 | 0.96 witness queries |
| Locks | 0.64 | 0.26 witness queries |
| Heartbeats | 0.70 | none |
| Inserts with `now()`, 16 threads | 0.80 | 0.3 challenges |

Even the control is below 0.8, so removing every extra step would not meet the goal. One challenge could go: a frame that the witness receives on the same connection with a later driver timestamp proves
that this connection did not cause the resend. That trusts timestamps which an application can set, and replaces the challenge by two queries, so it was not built.
