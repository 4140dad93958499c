# U25: `COPY FROM` refused its export of a collection above 4 MiB

- **Found by** a tester (a model).
- **Symptom.** A map of five entries of 1 MB could be written entry by entry and exported, but not imported.
- **Cause.** The limit on a value applied to a bound collection as a whole.
- **Fix.** For a collection or user-defined type that is not frozen, it applies to each element or field. Their number is checked before they are decoded.
- **Test.** `OperandTest.valueLimitAppliesToEachElementOfACollectionThatIsNotFrozen`.
- **Cost.** None.
