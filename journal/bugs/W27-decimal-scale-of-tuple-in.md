# W27: A tuple `IN` stores the scale of another operand

- **Found by:** The model that fixed X15, by reading.
- **Symptom:** `WHERE (price, size) IN ((1.0, 1), (1.00, 2))` stored 1.00 in both rows. Seen in a unit test only.
- **Cause:** Each column was matched by itself against all operands.
- **Fix:** The whole operand is looked up.
- **Tests:** `LargeKeysTest.eachRowOfAnInListKeepsTheScaleOfItsDecimal`.
- **Cost:** None.
