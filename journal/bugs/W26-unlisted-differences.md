# W26: answers that differed from Cassandra

- **Found by** a model that compared real nodes of both.
- **Symptom.** An empty clustering `IN` changed static columns, zone abbreviations gave other instants, a NaN with its sign bit matched `< 0`, and sums of doubles differed.
- **Cause.** The static row was written before the slices were counted; `ZoneId.SHORT_IDS` is not the table that Cassandra uses; floats compare by their bits; the sum was not compensated.
- **Fix.** An empty `IN` writes nothing. Sums use `CompensatedSum`. Filters, `min` and `max` treat every NaN as the greatest value.
  So do conditions, at any depth, in the command that needs 0.6.0 on every node.
  A removal from a list matches every NaN in that command too. A table that is created once every node runs 0.6.0 stores one NaN in its clustering keys (`Column.hasCanonicalNan`).
- **Open.** Such a NaN is still a separate and least clustering key in older tables, and a separate set element or map key in all. Rewriting it on input would hide stored keys.
  Moving only the bounds of slices would put it first in the result of `c > 0 LIMIT 1`. The column's flag cannot cover elements: a transaction copies them between tables on the replicas,
  and commands and selectors order them by their type alone. They need a new type in the commands' encoding, which was not built.
- **Test.** `EdgeCaseAnswersTest`.
- **Tried and undone.** Giving abbreviations the zones of Cassandra changed the keys that literals name. A tester (a model) then won one CAS twice during an upgrade, and no longer found rows of 0.5.0.
- **Cost.** A condition on a collection of floating-point numbers decodes it twice.
