# X19: the ring planner blocked the control loop

- **Found by** a tester (a model), on real nodes.
- **Symptom.** With 4 zones and 65,536 ranges, `admin init` timed out, and a join stopped writes for 25 s.
- **Cause.** `LoopBalancer` compares all pairs of run ends, and with more zones than replicas most ranges end a run.
- **Fix.** A plan makes about 12 million comparisons at most. The largest measured plan for three zones, 300 + 300 nodes, needs 10.6 million.
  That still took up to 7 s with 630 nodes on overloaded CPUs, so a serving cluster plans on a separate thread. An attempt that loses to a move's epoch keeps its goals for the next.
- **Tests.** `SlowPlannerTest` and `LoopBalancerTest`. With a limit a thousand times as high, the latter had not ended after 80 s.
- **Cost.** A plan that reaches the limit spreads a node's ranges less evenly over its loops, and may leave drivers with more stale tokens. The nodes stay balanced.
