# X24: a failed flush of RocksDB's memtable blocked a node

- **Found by** a tester (a model), on a real node with one injected `ENOSPC`.
- **Symptom.** A starting node that recorded row damage neither served nor exited, and ignored SIGTERM.
- **Cause.** Without paranoid checks, RocksDB does not end the wait for a failed flush. The error listener does not run either: RocksDB's Java binding lacks the
  reason of a flush without a write-ahead log, and throws before it calls the listener.
- **Fix.** `GuardedDatabase.flushMemtable` polls. It fails if a background error has occurred, the memtable remains, and no flush has run for 2 s.
- **Test.** `FailedFlushTest`.
- **Cost.** The end of such a flush is noticed up to 0.5 ms later.
