# U33: a slow replica set delays the transactions of others

- **Found by** a tester (a model). It was a regression of [K21's fix](K21-errors-under-heavy-load.md).
- **Symptom.** With 90 ms of delay to two replicas and 1,000 transactions a second on one loop, the median latency on another replica set rose from 26 to 987 ms, and 9 of its 48 requests got `Overloaded`.
- **Causes.** All replica sets shared one `CommandWindow`, one backlog and the limit of eight blocked commands. The window's capacity followed the nearest replica's round trip, not a majority's.
- **Fix.** A command counts toward its slowest replica set. Each set has its own backlog, may take an equal share of a full window, and may have one blocked command beyond the limit. The capacity follows a majority's round trip.
- **Cost.** Commands start in arrival order only within a replica set. Each set in use has at least one command in flight, so a large cluster exceeds the window.
- **Tests.** `SlowClusterScenarioTest`: `slowReplicaSetDelaysNoTransactionOfAnother`, `conflictsOnASlowReplicaSetDelayNoTransactionOfAnother` and `windowGrowsWithTheDistanceOfTheMajority`. All three fail without the fix.
