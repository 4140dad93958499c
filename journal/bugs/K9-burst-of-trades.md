# K9: a burst of trades on six nodes does not drain

**Found by** the developers (models). Two parts of their fix were removed, because `allWritesSucceedAfterALargeBurst` then got an `UNAVAILABLE`.
Separate batch queues ([K16](K16-saturated-cpus.md)) gave the same error.

**Cause of the `UNAVAILABLE`.** A trace of each failed request showed that it was held 0.1 s into the burst, when the timeouts had not yet adapted and a majority
was suspected, and was next examined 1.8 to 2.4 s later. Every pong cancelled the poll of `AdmissionController` and scheduled it 1 µs later, which is in the next iteration.
On a saturated loop each iteration has a pong, so the poll never ran, and the request expired with its old reason. A wrong guess: that `CommandQueue` mislabels a queue timeout.
It produced none of these errors. A real clock advances within an iteration, so real nodes probably met this rarely.

**Fix.** A pong defers the poll to the end of the same iteration, and leaves the timer alone. **Cost.** None measured.

Failed writes of 4,000 on 1,000 tokens, 3,000 of them at once, with 150 µs for each task instead of the test's 100. Three seeds, simulated without checkpoints, and before [K4](K4-recover-range-limits.md)'s change:

| Variant | Failed | `UNAVAILABLE` among all |
|---|---|---|
| Before | 68, 69, 74 | 110 |
| With the two removed parts | 110, 74, 67 | 82 |
| With separate batch queues | 78, 81, 80 | 162 |
| With the fix | 16, 13, 32 | 0 |
| With the fix and separate batch queues (chosen) | 49, 26, 34 | 0 |

**Test.** `HeldRequestScenarioTest`.

## Still open

A burst far beyond capacity fails later writes for longer than a request timeout: `SaturationScenarioTest.burstOnSixNodesDrainsWithinOneRequestTimeout` is expected to fail.
The two removed parts (`8b3dcf37`) are not restored, because they have not been measured with the fix. `allWritesSucceedAfterALargeBurst` passes, but was not run on other seeds.

The original 4,500 trades a second need more than the 3 cores that were available. `NODES=6 LOOPS=1 START_OPTIONS=--profile=small trade-contention RONDO ADDRESS 1000:600/s:uniform`, once each:

| Batches | Errors | Seconds with a p99 above 1 s after the generator's stop | p99 afterwards |
|---|---|---|---|
| Only of equal replica sets (K4, chosen) | 2 | 2 | 84 to 230 ms |
| Of any commands | 0 | 1 | 39 to 123 ms |

On three cold nodes that shared those cores with the generator, `1000:3000:uniform` collapsed both before and after the fixes of K9 and K16: 22 and 57 trades a second, with 8,320 and 8,530 errors.
