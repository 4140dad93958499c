# W241: the value of an expression depended on the order of its operands

- **Found by** a tester (a model), on real nodes of 0.7.0. The developer (a model) found the cases in operators and assignments while writing the interpreter.
- **Symptom.** `price / 2 < bid` held, and `bid > price / 2` did not; nor did `bid + price / 2` equal `price / 2 + bid`. `coalesce(float, double)` rounded, and `coalesce`, `IN` and `price = price % coins` overflowed. `level = points / 1000` was refused for a `tinyint`, and so was `DELETE list[column]`.
- **Cause.** The first operand gave its type to the others, and to the literals inside them. An assignment to the first operand converted the others to the column's type.
- **Fix.** `CommonTypes` compiles each operand in its own type, and converts the results to the widest. That alone would have made `millis > seconds * 1000` overflow, which worked by the old rule. So beside a wider operand, arithmetic with an integer constant has 64 bits, on either side.
- **Cost.** Bind markers keep the types of 0.7.0, because drivers keep those across an upgrade. So `bid > price / ?` takes a decimal and divides exactly, while `price / ? < bid` takes an int. The result of a `coalesce` of several types is now the widest, and so is a marker that is compared with it.
- **Test.** `MixedTypesTest`, and the [comparison with an interpreter](../interpreter-comparison.md).
