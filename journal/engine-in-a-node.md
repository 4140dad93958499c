# The engine inside a node

## Problem

The engine costs over twice as much in a node as alone, and the collector's pauses exceed 10 ms. **The goal of 18 µs an operation was missed.**

## Method

Three nodes of one core, with 1 GiB of heap and one collector thread, on a busy machine. The load was `bench --direct --players 30000 --concurrency 1500`.
All builds had no protection against resends: `ResendStage.findCopyProtection` returned null. One build cost 23 to 72 µs at the peak in different
runs, so **no gain in CPU time at the peak was measured**. Shares are from one profile by async-profiler, before the changes, and overlap.

| Part | Peak | 6,000 ops/s, no injected delay |
|---|---|---|
| Sending to peers | 3.3% | 13.8% |
| The journal thread | 6.1% | 19.9% |
| Writing rows; reading them from memory | 6.8%; 3.4% | |
| Messages about ranges, mostly barriers; maintenance ticks | 2.5%; 1.7% | 2.1%; 2.8% |
| Megamorphic interface calls, none above 0.2% | 3.9% | |
| Streams | 2.6% | |
| The message codec; answering probes | 2.7%; 0.8% | |
| `RetainedOutcomes` | 2.0% | |

One probe and one header for an iteration's tokens could save only part of the codec's row, and were not built.

## Fewer long-lived objects

- A coordinator's `ApplyDelta` releases the retained outcome.
- A range's bounds, progress reports and due times are primitive fields and arrays. `AppliedLog` reuses a small array, and searches its last eight records without its index.
- Streams left the path of hot tokens.

These were measured only together, beside other changes of that hour. At the peak, three young pauses took 23 to 26 ms before and copied 7.5 to 7.8 MB. Afterwards, pauses took 8 to 15 ms for 3.8 to 8.5 MB
in two clusters, and 5 to 7 ms for 3.2 to 4.0 MB in a third, which ran twice as fast. Only the later runs had 1 ms between zones. Part of the difference is therefore the machine.

## Deferred messages

The `Apply` of a token that was not written in the last 20 ms, `OutcomeReplicated`, and the messages of barriers wait for the next frame to their peer, for up to half a round trip and at most 1 ms.
Three alternating runs at 5,000 ops/s, with 1 ms between zones:

| | Without | With |
|---|---|---|
| TCP segments between peers in 14 s, thousands | 108; 103; 95 | 86; 81; 75 |
| CPU, µs an operation | 356; 362; 361 | 325; 329; 335 |
| p50 of all operations, ms | 1.49; 1.58; 1.77 | 1.45; 1.55; 1.79 |
| p99, ms | 5.4; 6.4; 8.1 | 5.9; 7.7; 8.6 |

The p99 was higher in each pair. Two clusters of one build had earlier differed by 2 to 11% in CPU time and by up to 21% in segments, so this needs a quiet machine.
One pair at the peak, after only 20 s of warm-up, cost 22.9 µs without and 29.7 with the change. The simulator sends these messages at once.

**Rejected:** the CAS p99 is the number that matters, and it rose in every pair. At the peak, later outcomes also [lengthen conflicts](saturated-tokens.md). [The patch](patches/engine-tuning.patch) applies to `815723cc`.
