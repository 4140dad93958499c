# G3: a size error revealed stored values

- **Found by** a model that tested real clusters.
- **Symptom.** A role without SELECT learned the members of a set from the byte count in the error for written rows above 16 MiB.
- **Cause.** The error stated a size that depends on stored values. So did those for the number of elements and for the size of the named rows.
- **Fix.** `CommandResult.decode` removes the number from the response. The stored result keeps it, because all releases must store the same bytes.
  `InputSizeCheck` states only its limit.
- **Test.** `LargeEvaluationTest.sizeErrorsDoNotRevealStoredSizes`.
- **Cost.** These errors no longer say how far a request is above the limit. Whether it is above the limit still depends on the stored sizes.
