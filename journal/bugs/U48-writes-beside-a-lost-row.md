# U48: writes of a lost row fail other writes of its partition

- **Found by** a model that read the fix of X28. Another reproduced it in the simulator.
- **Symptom.** A coordinator that is no replica got 200 writes a second on one pair of partitions, a quarter of them on a row that all replicas had lost. Of the 1,500 others, 912 failed. A single burst failed none, and neither did a replica as coordinator.
- **Cause.** A replica refuses the whole batch as `Blocked`, without naming the command. The coordinator then holds all writes of the token, and batches them again.
- **Open.** A refusal that names the commands would let the coordinator fail only those. That was not built.
- **Test.** `DamageScenarioTest.writesOfALostRowFailNoOtherWriteThroughANonReplica` is expected to fail.
