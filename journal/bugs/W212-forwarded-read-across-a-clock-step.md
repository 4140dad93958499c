# W212: a forwarded read omitted live rows during a clock step

- **Found by** `simulate --clock-steps --cql`, seed 216 of 2,000 at `568e04d4`. Forwarding is new in 0.7.0, so no release has it.
- **Symptom.** A `SELECT` of two contended partitions lacked rows whose TTL had not ended. The next read had them.
- **Cause.** Its node had not learned of a step of cluster time. The preferred coordinator had, and returned rows with a timestamp after the gap. The first node judged their expiry without the gap.
- **Fix.** Results name the epoch of the last gap. A node that lacks it fetches the topology, and takes the results when it repeats the commands.
- **Cost.** One or two bytes in each `CommandResults`.
- **Test.** `ForwardingScenarioTest.resultWaitsUntilItsReceiverKnowsTheClockGaps`.
