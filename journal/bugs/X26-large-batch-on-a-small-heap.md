# X26: a large batch exhausts a small heap

- **Found by** a developer (a model), who followed a tester's lead on X7.
- **Symptom.** With 8 event loops and a heap of 320 MB, a retried batch of 14 rows of 1 MB stops its coordinator, also in 0.5.0. A heap of 800 MB serves it.
- **Cause.** Each loop journaled the whole definition and outcome, through four buffers on the heap.
- **Fix.** Such a value is an attachment, which the committing thread encodes once for each segment, and a replay decodes once. A copy in each segment keeps the loops' logs independent.
- **Tests.** `LargeBatchIT`, `LargeOutcomeIT` and `AttachmentTest`.
- **Cost.** Journal version 3.
