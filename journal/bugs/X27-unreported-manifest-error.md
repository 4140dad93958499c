# X27: a failed manifest write of a compaction went unreported

**Found by** a model that read the code. With a preloaded library that fails one sync, RocksDB's Java binding threw `Illegal value provided for BackgroundErrorReason: 4`,
and the store reported nothing. No row was lost.

**Cause.** The binding knows only the reasons 0 to 3, and throws before it calls the listener.

**Fix.** The listener checks the status of each write and sync of the manifest itself, and the node stops as for any failed sync. Reason 5, a failed flush of the memtable,
is found by [polling](X24-failed-flush-blocks-node.md).

**Real nodes.** One of three nodes under writes got that failure once. It stopped with the manifest's error and served again after a restart. No answer was wrong.

**Test.** `FailedCompactionTest`.

**Cost.** One JNI callback for each sync of RocksDB.
