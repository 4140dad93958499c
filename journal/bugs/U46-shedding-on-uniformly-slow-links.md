# U46: nodes shed their clients although all links between zones are equally slow

- **Found by** a tester (a model), at `2b475d73` and at `2db6b131`. Release 0.5.0 does it too.
- **Symptom.** With a round trip of 160 ms between zones, as `cluster delay` sets it, two of six nodes closed their connections until the delay ended. They logged that they were much slower than the other replicas.
- **Cause.** Each replica reported the round trip to its nearest other replica. The metadata range has several replicas in two of the zones, so nodes there reported a round trip
  within their zone. The nodes of the third zone compared 160 ms with that.
- **Fix.** A replica reports the round trip to the nearest majority of one of its ranges, which is what its clients wait for.
- **Test.** `SickNodeScenarioTest.equalDelayBetweenAllZonesIsNotReported`. On six real nodes, nodes 3 and 6 shed their clients in each of three delays before the fix, and no node after it.
- **A wrong guess.** When every link slows down at once, a replica with few samples reports a low mean for a while. The simulator shows a slow verdict in two samples 250 ms apart.
  Reporting only newer samples did not shorten that. On real nodes, no node shed its clients in 44 such delays.
- **Limit.** Replicas of 0.5.0 report the old measurement until they are upgraded.
