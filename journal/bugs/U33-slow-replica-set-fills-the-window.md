# U33: a slow replica set delays the transactions of others

- **Found by** a tester (a model). It was a regression of [K21's fix](K21-errors-under-heavy-load.md).
- **Symptom.** With 90 ms of delay to two replicas and 1,000 transactions a second on one loop, the median latency on another replica set rose from 26 to 987 ms, and 9 of its 48 requests got `Overloaded`.
- **Causes.** All replica sets shared one `CommandWindow`, one backlog and the limit of eight blocked commands. The window's capacity followed the nearest replica's round trip, not a majority's.
- **Fix.** A command counts toward its slowest replica set. Each set has its own backlog, may take an equal share of a full window, and may have one blocked command beyond the limit. The capacity follows a majority's round trip.
- **The first version starved bursts.** All backlogs advanced side by side, so new commands of one set took half of the window from old ones of another. The simulated burst of [K9](K9-burst-of-trades.md)
  then drained in 1.94 to 2.06 s instead of 1.73 to 1.79 s. A command now overtakes only those of sets with more than twice its timeout, which gave 1.80 to 1.84 s.
- **Cost.** A set that is less than twice as slow as another still delays it. Each set in use has at least one command in flight, so a large cluster exceeds the window.
- **Tests.** `SlowClusterScenarioTest`: `slowReplicaSetDelaysNoTransactionOfAnother`, `conflictsOnASlowReplicaSetDelayNoTransactionOfAnother` and `windowGrowsWithTheDistanceOfTheMajority`. All three fail without the fix.
  `CommandWindowScenarioTest.commandDoesNotOvertakeTheBacklogOfAnEquallyFastReplicaSet` fails with the first version. The first tester's case was not repeated on real nodes.
- **Expected to fail.** `SlowClusterScenarioTest.conflictsOnAReplicaSetDelayNoTransactionOfAnEquallyFastOne`: a transaction that takes under 100 ms alone takes over 300 ms behind the backlog of another set.

## Batch queues

- **Found by** a second tester (a model). With disks 500 ms slower on two of six nodes, up to 34% of the contended batches on the healthy replica set got `Overloaded`.
- **Cause.** Groups of tokens on both sets shared the eight `BatchQueues`, each with one transaction in flight.
- **Fix.** A new group takes only a queue that is unused, or whose timeout is within a factor of four of its own. In one run of the tester's script, all 1,050 requests on the healthy set succeeded during the fault, with a p90 below 50 ms.
- **Test.** `SlowClusterScenarioTest.batchesOfASlowReplicaSetDelayNoBatchOfAnother`.
- **Limit.** Groups that already share a queue when one of them slows down stay there until their claims end.

## In 0.7.0

Each replica set advances its own backlog, so the expected failure passes. The order across sets, which caused it, is gone with `commandDoesNotOvertakeTheBacklogOfAnEquallyFastReplicaSet`. Each contended group has [its own queue](../preferred-coordinators.md).
