# K25: a joint phase of the metadata range could not end

- **Found by** the project's developers (models), as a documented limit. It was shown in the simulator.
- **Symptom.** Three metadata replicas grew to five. With the joiner and one old replica down, as in the outage of a zone, the ring and the schema could not change.
- **Cause.** The range grew one replica at a time. Four replicas lose their majority with two nodes, and a cancellation is itself a write to that range.
- **Fix.** Once every node runs 0.6.0, both joiners enter in one move if both are up. Its phases wait for both.
- **Open.** A move that replaces one of three metadata replicas still stops while its joiner and a remaining replica are down. Once one of the other two has voted for the end of
  the phase, the silent nodes may be running on as the new majority, so no cancellation is safe. Before that vote it would need a second way to decide an epoch, which was not tried.
  A shrink from five replicas to three also still passes through four.
- **Test.** `MetadataMoveScenarioTest`, whose replacement is expected to fail.
- **Cost.** None.
