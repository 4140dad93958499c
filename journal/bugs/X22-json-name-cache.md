# X22: JSON member names stay on the heap

- **Found by:** A tester, which is a model, on release 0.5.0.
- **Symptom:** `INSERT JSON` with long, distinct map keys exhausted 1 GiB.
- **Cause:** Jackson keeps up to 12,000 names in a table of its factory.
- **Fix:** That table is off. `Json` also parses a stream instead of a tree, counts omitted fields toward its size limit, and accepts the long keys and numbers that Jackson's defaults refused.
- **Tests:** `JsonTest`.
- **Cost:** Errors for a wrong JSON shape name the kind of value instead of quoting it. Every occurrence of a repeated member must be valid, not only the last.
