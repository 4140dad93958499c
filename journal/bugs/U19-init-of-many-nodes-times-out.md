# U19: founding 300 local nodes timed out

- **Found by** a tester (a model), in one of two runs.
- **Symptom.** `cluster start --nodes 300 --profile small` failed with no answer from three nodes.
- **Probable cause.** The founder waited 10 s for any number of hosts, which compete for the CPUs as they start their engines.
- **Fix.** It waits 150 ms for each host, at least 10 s and at most 40 s. In one run at `d417e64f`, 300 nodes on 26 CPUs started at the first attempt, in 92 s.
- **Test.** `InitTest.waitsForASlowHostAmongMany`.
- **Cost.** With over 66 hosts, `admin init` reports a dead one later.
