# K12: a frozen file system blocked an event loop

**Found by** a model, with `fsfreeze` on real nodes. The blocked loop answered nothing, not even reads of cached rows, until the drivers timed out.

**Cause.** The loops [submitted the journal's writes](../direct-journal.md) themselves, and `io_submit` waits for the thaw.

**What failed.** With `RWF_NOWAIT` it waited just as long, on Linux 7.3.

**Fix.** The thread `journal-commit` submits every write. With all three file systems frozen for 8 s, the nodes then answered every request, if mostly with `Unavailable`.
With one frozen, 5 of 15,000 writes failed instead of 10. The control loop still waits for its own files, and any thread for a log on that file system.

**Test.** `FrozenFileSystemTest`.

**Cost.** Two thread wake-ups for each commit. The earlier comparison of both designs found the same CPU time at the peak, and a median that was 1 to 2 ms higher under load. It was not repeated.
