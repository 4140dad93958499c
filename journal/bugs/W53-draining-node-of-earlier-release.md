# W53: the last node of 0.5.0 answered `Invalid` while it drained

- **Found by** a tester (a model), on real nodes.
- **Symptom.** The last node of 0.5.0 was decommissioned. For 6 s, it answered resends of applied writes and status queries with `Invalid`.
- **Cause.** The others began to store new formats once it had left the directory, although it still coordinated its clients' requests.
- **Fix.** The cluster state keeps the release of such a leaver for 15 s, which outlasts the time for which its peers serve it.
- **Test.** `UpgradeTest.newFormatsWaitUntilTheLastEarlierNodeHasDrained`.
- **Cost.** A trailing field in the cluster state, and one more epoch. Such an upgrade completes 15 s later.
