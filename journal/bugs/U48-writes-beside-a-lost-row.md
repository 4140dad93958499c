# U48: writes of a lost row fail other writes of its partition

- **Found by** a model that read the fix of X28. Another reproduced it in the simulator.
- **Symptom.** A coordinator that is no replica got 200 writes a second on one pair of partitions, a quarter of them on a row that all replicas had lost. Of the 1,500 others, 912 failed. A single burst failed none, and neither did a replica as coordinator.
- **Cause.** A replica refused the whole batch as `Blocked`, without naming the command. The coordinator then held all writes of the token, and batched them again.
- **Fix.** `Refusal.LostInput` names the commands, once every node runs 0.6.0. The coordinator fails those only after their attempt is known not to have run, and proposes the others again.
- **Cost.** A new reason in a message.
- **Test.** `DamageScenarioTest.writesOfALostRowFailNoOtherWriteThroughANonReplica` fails without the fix.
