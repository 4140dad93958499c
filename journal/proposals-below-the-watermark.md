# Proposals below the watermark

## Problem

At commit `3d1aac5`, `verify --scenario ring --seed 7302` failed `AVAILABILITY`: 69 of 5,752 requests with a majority got
`WriteTimeout` or `Overloaded`. Node 3 had restarted while the clocks of all zones jumped, and its cluster time was 2.6 s ahead. On six
nodes, `cluster skew --all --ms=3000`, `cluster restart --node 3`, `cluster heal` and 12 s of load gave 49 timeouts among 10,355
requests, none through node 3.

Node 3's barriers moved watermarks into the others' future. A coordinator that is not a replica knows no fence, so it proposed
below the watermark. Replicas answered "no record", which means applied or invalid, to `PreAccept`, to `Accept(invalid)` and to
`Recover`. The coordinator could not tell a transaction that was never admitted from one that had been recovered and evicted
while it was paused. It could not retry, and the request timed out.

100,000 simulator seeds had passed, because `PROGRESS` retried until it succeeded, and the second attempt knows the fence. A quarter
of the seeds now end with a phase in which clocks are the only fault and no attempt may fail. On the old engine it failed 21 of the
first 123 seeds.

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| Keep watermarks behind the clocks of a majority of replicas | A coordinator can be behind all of them. |
| Treat "no record" in answer to the first `PreAccept` as invalid | A duplicate of that message can arrive after the eviction, and the write would apply twice. |
| The replica reports how long ago its watermark passed | Safety would depend on the monotonic clock. |
| Each range keeps the highest `t0` that was ever recovered | Useless to a coordinator whose clock is behind that too. |
| Each engine keeps, per coordinator, the highest sequence on which it promised a recovery ballot | Only a recovery can commit a transaction without its coordinator, and it needs promises from a majority. A replica that has given none, and has no record, never will. It can therefore accept the coordinator's invalidation like any acceptor. |

The cost is one map entry for each coordinating event loop that has ever had a transaction recovered at the engine, written once per
checkpoint. The commit path is unchanged. Data of earlier releases lacks the map. That is safe because such nodes exchange no
messages with this release, so every coordinator has a newer incarnation than their promises.

With both changes, `ring --seed 7302` passed with no request unserved, and so did two runs of the new scenario `skew-restart` with ten restarts.

## The clock

The restarted node was ahead because it started at the median of the wall clocks, towards which its peers were still slewing. It now
starts at its peers' cluster time. Before, a restart also bypassed the 30 s that a step of two zones must last.

A busy node's first samples are slow and asymmetric, and put its first estimate about 200 ms off. A sample that cannot tell the peer's wall clock from
the node's own now counts as equal to it.
