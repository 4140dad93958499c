# X19: the ring planner blocked the control loop

- **Found by** a tester (a model), on real nodes.
- **Symptom.** With 4 zones and 65,536 ranges, `admin init` timed out, and a join stopped writes for 25 s.
- **Cause.** `LoopBalancer` compares all pairs of run ends, and with more zones than replicas most ranges end a run.
- **Fix.** A plan makes about 12 million comparisons at most. The largest measured plan for three zones, 300 + 300 nodes, needs 10.6 million.
- **What remains.** Planning still runs on the control loop. With 65,536 ranges and up to 630 nodes it took up to 7 s on overloaded CPUs, at a third less than this limit.
- **Test.** `LoopBalancerTest`. With a limit a thousand times as high, it had not ended after 80 s.
- **Cost.** A plan that reaches the limit spreads a node's ranges less evenly over its loops, and may leave drivers with more stale tokens. The nodes stay balanced.
