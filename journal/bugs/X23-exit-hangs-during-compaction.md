# X23: a node never exited after a fatal error during a compaction

- **Found by** a tester (a model), on a real node with a file size limit.
- **Symptom.** The node logged the fatal error, kept its ports open and ignored SIGTERM.
- **Cause.** A failed node leaves RocksDB open. `exit()` runs RocksDB's static destructor, which joins a compaction thread that is blocked in a Java listener of
  the stopped JVM.
- **Fix.** If the storage is still open, the shutdown hook ends the process with the system call `exit_group`, which runs no destructor.
- **Test.** `FatalErrorIT` installs a native exit handler that never returns.
- **Cost.** After a fatal error, other shutdown hooks, such as a flight recorder's, may not finish.
