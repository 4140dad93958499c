# U326: `SET coins -= debt, coins += 5` was a syntax error if `debt` was wider

- **Found by** a tester (a model), who read the fix of [W241](W241-types-depend-on-operand-order.md) and compared real nodes with those of 0.7.0. It was never released.
- **Symptom.** "Multiple incompatible setting of column", for a statement that 0.7.0 applies.
- **Cause.** Arithmetic with a wider operand replaces the column, and a replacement allows no second assignment.
- **Fix.** The assignments of a column that occurs more than once stay operations on that column, as in 0.7.0.
- **Cost.** Each of their operands is converted to the type of the column. One that overflows it is an error, and a double is rounded for a float column.
- **Test.** `MixedTypesTest.repeatedAssignmentTakesAWiderOperand`.
