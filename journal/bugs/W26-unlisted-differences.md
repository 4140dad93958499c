# W26: answers that differed from Cassandra

- **Found by** a model that compared real nodes of both.
- **Symptom.** An empty clustering `IN` changed static columns, zone abbreviations gave other instants, a NaN with its sign bit matched `< 0`, and sums of doubles differed.
- **Cause.** The static row was written before the slices were counted; `ZoneId.SHORT_IDS` is not the table that Cassandra uses; floats compare by their bits; the sum was not compensated.
- **Fix.** An empty `IN` writes nothing. Sums use `CompensatedSum`. Abbreviations have the zones that Cassandra 5.0.9 on Java 17 returned, except `IST` and `BST`, which it reads as UTC and UTC+11, and which are now refused. Filters, `min` and `max` treat every NaN as the greatest value.
- **Open.** Such a NaN is still the least value in a condition, a clustering key or a collection. Replicas of all releases must agree on conditions, and keys are stored in that order, so the rest needs a new command tag and row format.
- **Test.** `EdgeCaseAnswersTest`.
- **Cost.** `EST` and `MST` now follow daylight saving time, six other abbreviations name other zones, and the rest of `SHORT_IDS` are refused.
