# W233, W325: a replay after a restarted copy changed rows

**Found by.** W233: a tester (a model), on real nodes. W325: the model that fixed it, with a forced schedule on the real row store.

**Symptom.** A new node was paused during its copy for longer than `history_bytes` covers, and copied again. After a later crash it returned deleted rows (W233), or a row
from before an update (W325). A transaction that read such a row spread it to the other replicas.

**Cause.** A copy that starts again compares the live rows with the source's, and writes only the differences. So any difference between the live rows and those of a replay stays. There were two.

- W233: an outcome ahead of the cursor was journaled without writing its rows, since the copy would bring them. A replay wrote them.
- W325: an outcome at the cursor is written before the open file, which can hold a newer row. If it was the last write of a flush, a replay repeats it, now above the file.
  The newer outcome normally follows and repairs that, but an abandoned copy never stores it.

A full disk or an exception of the watermark restarts a copy in the same way.

**Fix.** The first outcome gets the record of a relocated one, whose writes no replay makes. Release 0.7.0 reads that record too. And a snapshot that follows an abandoned copy with a file first waits for a flush.

**Rejected.** A flush before every file that an earlier outcome overlaps. Under load that is nearly every file.

**Test.** `CopyCrashScenarioTest` runs the production row store in the simulator. After each chunk, sync and task of the store, it crashes or pauses the node until the history has passed it,
finishes the copy, and compares the rows with the source's after replays. One further case forces W325.

**Cost.** One flush for each range whose copy restarts after it has ingested a file.

**Not repaired.** A journal of 0.7.0 does not show which outcomes it skipped. A graceful stop flushes all rows, after which no replay writes them.
