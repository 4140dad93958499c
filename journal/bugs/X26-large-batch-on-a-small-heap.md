# X26: a large batch exhausts a small heap

- **Found by** a developer (a model), who followed a tester's lead on X7.
- **Symptom.** With 8 event loops and a heap of 320 MB, a retried batch of 14 rows of 1 MB stops its coordinator, also in 0.5.0. A heap of 800 MB serves it.
- **Cause, fix and test.** Not examined, and none.
