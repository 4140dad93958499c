# U292: a damaged merged segment hid its intact inputs

- **Found by** a tester (a model), on unchanged nodes of release 0.7.0.
- **Symptom.** `restore --verify-only` failed, although all 32 inputs were still in the store.
- **Cause.** The listing replaced the inputs before it looked at damage.
- **Fix.** It takes the inputs of a damaged segment, which are then not deleted either.
- **Cost.** None.
- **Test.** `ArchiveTest.damagedMergedSegmentHidesNoInput`.
