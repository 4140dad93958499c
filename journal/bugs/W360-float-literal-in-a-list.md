# W360: `rate IN (0.1, other)` was false while `rate = 0.1` was true

- **Found by** a tester (a model), who ran generated statements on real nodes of 0.7.0 and of the fix of [W241](W241-types-depend-on-operand-order.md). It was never released.
- **Symptom.** With a float `rate` and an int, bigint or double `other`, the condition failed. The same text without a request ID applied, because its literal then becomes a marker of type float.
- **Cause.** The literal was parsed in the widest type of the list, and the double 0.1 differs from the float 0.1. The interpreter had the same rule.
- **Fix.** A literal of `IN` has the type of the left side if it fits, as a marker does, and is converted afterwards.
- **Cost.** None.
- **Test.** `MixedTypesTest.literalOfAListMatchesAsInAnEquality`.
