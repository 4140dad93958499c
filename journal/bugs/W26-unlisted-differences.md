# W26: answers that differed from Cassandra

- **Found by** a model that compared real nodes of both.
- **Symptom.** An empty clustering `IN` changed static columns, zone abbreviations gave other instants, a NaN with its sign bit matched `< 0`, and sums of doubles differed.
- **Cause.** The static row was written before the slices were counted; `ZoneId.SHORT_IDS` is not the table that Cassandra uses; floats compare by their bits; the sum was not compensated.
- **Fix.** An empty `IN` writes nothing. Sums use `CompensatedSum`. Filters, `min` and `max` treat every NaN as the greatest value.
- **Open.** Such a NaN is still the least value in a condition, a clustering key or a collection. Replicas of all releases must agree on conditions, and keys are stored in that order, so the rest needs a new command tag and row format.
- **Test.** `EdgeCaseAnswersTest`.
- **Tried and undone.** Giving abbreviations the zones of Cassandra changed the keys that literals name. A tester (a model) then won one CAS twice during an upgrade, and no longer found rows of 0.5.0.
- **Cost.** None.
