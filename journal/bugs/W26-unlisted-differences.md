# W26: answers that differed from Cassandra

- **Found by** a model that compared real nodes of both.
- **Symptom.** An empty clustering `IN` changed static columns, zone abbreviations gave other instants, a NaN with its sign bit matched `< 0`, and sums of doubles differed.
- **Cause.** The static row was written before the slices were counted; `ZoneId.SHORT_IDS` is not the table that Cassandra uses; floats compare by their bits; the sum was not compensated.
- **Fix.** An empty `IN` writes nothing. Sums use `CompensatedSum`. Filters, `min` and `max` treat every NaN as the greatest value.
  So do conditions, at any depth, in the command that needs 0.6.0 on every node.
  A removal from a list matches every NaN in that command too. A table that is created once every node runs 0.6.0 stores one NaN in its clustering keys (`Column.hasCanonicalNan`).
- **Refused since 0.7.0.** Any NaN but the canonical one, wherever its bits would order a key (`NanValues.checkSortKey`), and ten zone abbreviations. Converting either would make the same input name another key than before.
  Cassandra has no single value to copy: with the pattern letter `z`, `BST` is Bougainville on JDK 17 and Abidjan on JDK 25 ([script](../scripts/ZoneAbbreviations.java)). The other abbreviations have equal rules in both stores, or only Rondo knows them.
- **Remains.** Keys that earlier releases stored keep their order. Merging them would have to discard one of two rows.
- **Test.** `EdgeCaseAnswersTest`.
- **Tried and undone.** Giving abbreviations the zones of Cassandra changed the keys that literals name. A tester (a model) then won one CAS twice during an upgrade, and no longer found rows of 0.5.0.
- **Cost.** A condition on a collection of floating-point numbers decodes it twice.
