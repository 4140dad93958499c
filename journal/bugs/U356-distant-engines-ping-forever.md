# U356: engines with a round trip above 20 ms never stop pinging

- **Found by** a model, when the final checks of the [load simulator](../load-simulator.md) failed at a round trip of 130 ms.
- **Symptom.** Each event loop sent every peer that it had once used up to 50 pings a second, without any load.
- **Cause.** A pong brought the next ping forward to 20 ms after the last, and the timer pings while any ping is unanswered. With a longer round trip, one always was.
- **Fix.** While later pings are in transit, a pong does that only if a request is unanswered too.
- **Cost.** None known. A peer in use is sampled as often as before.
- **Test.** `SlowRecoveryScenarioTest.distantEnginesStopPingingWhenIdle`.
