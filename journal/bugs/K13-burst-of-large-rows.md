# K13, K23: the first burst of updates to large rows is not bounded (open)

- **Found by** the project's own measurements; see [large writes](../large-writes.md).
- **Symptom.** Of 64 concurrent updates of 9 MB rows, about a third time out. Their outcomes are created faster than they are replicated. Three nodes with heaps of
  512 MiB survived that.
- **Cause.** Admission learns the size of a row from an outcome, and the whole burst has committed by then.
- **State.** Their inputs are bounded ([K8](K8-unmeasured-input.md)), but not their outcomes. To refuse the excess in time, a node would have to read each row before it proposes.
- **Test.** `LargeRowBurstScenarioTest`, expected to fail. The timeouts did not show in the simulator, even at 100 Mbit/s, so they have no test.
