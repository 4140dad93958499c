# U33: a slow replica set delays the transactions of others

- **Found by** a tester (a model). It is a regression of [K21's fix](K21-errors-under-heavy-load.md), and open.
- **Symptom.** With 90 ms of delay to two replicas and 1,000 transactions a second on one loop, the median latency on another replica set rose from 26 to 987 ms, and 9 of its 48 requests got `Overloaded`.
- **Cause**, by reading. All replica sets share one `CommandWindow` and its backlog. Its capacity follows the nearest replica's round trip, not a majority's.
- **Fix.** None was tried. The window stays, because without it tens of thousands of trades failed with no fault.
- **Test.** Expected to fail: `SlowClusterScenarioTest.slowReplicaSetDelaysNoTransactionOfAnother`.
