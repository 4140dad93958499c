# W4: overflow in an operand wrapped around

- **Found by** a model that tested real clusters.
- **Symptom.** `SET coins = coins - :price * :quantity IF coins >= :price * :quantity`, with 50,000 for both, turned 100 coins into 1,794,967,396.
- **Cause.** Only the operation on the stored value was checked. The coordinator calculated the operands as a `SELECT` does.
- **Fix.** `NumericTerms` checks every operator, negation and numeric cast of a write: in values, conditions, keys and the TTL. Queries still wrap around.
- **Test.** `ArithmeticErrorTest`.
- **Cost.** A write that Cassandra accepts with a wrapped or infinite result is refused. A coordinator of an earlier release still wraps.
