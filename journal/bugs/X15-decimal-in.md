# X15: `IN` on a decimal clustering column blocks a loop

- **Found by:** A tester, which is a model, on release 0.5.0.
- **Symptom:** An UPDATE of 7,800 rows blocked an event loop for 77 s.
- **Cause:** To find the scale of each row's decimal, the whole list was evaluated and sorted again.
- **Fix:** The list is evaluated once, and looked up by its encoding. A filter with `IN` uses a binary search too.
- **Tests:** `LargeKeysTest.writeEvaluatesADecimalInListOnceForAllItsRows`, which counts allocated bytes.
- **Cost:** None.
