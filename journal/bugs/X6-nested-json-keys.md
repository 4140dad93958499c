# X6: Nested `to_json` exhausts the heap

- **Found by:** A tester, which is a model, on release 0.5.0.
- **Symptom:** A role with no grant stopped every node with 160 characters on `system.local`.
- **Cause:** A map key is quoted again at each level, so the text doubles. Its size was checked at the end.
- **Fix:** `JsonWriter` checks the length before each write.
- **Tests:** `JsonTest.nestedMapKeysAreRefusedAtTheSizeLimit`.
- **Cost:** None.
