# U28: repeated writes with slowly falling timestamps are refused

- **Found by** a reviewer (a model), who undid a [change to a test](../loosened-tests.md). It was shown in process, not on real nodes.
- **Symptom.** A client of Java driver 4 alternates between two writes, and sets timestamps that fall by 1 µs or 1 ms each. Two repetitions were refused, and 9 of 9 after a pause of 300 ms.
  Nothing wrong is applied or answered. Timestamps that are constant, or fall by 1 s, get at most one refusal.
- **Cause.** Since a fix of [W2](W2-late-copy-of-a-write.md), a timestamp counts as the application's only if it is 250 ms below the connection's last refused one. Each refusal lowers that reference.
- **Impossible without W2.** Threads that take their timestamps in one order, and send their frames in the reverse one, produce the same frames. If that connection stalls, they are late copies,
  and applying one undoes an acknowledged write. Cassandra would silently discard such a write. A request ID avoids the refusal.
- **Test.** `ResentWriteTest.slowlyFallingTimestampsAreRefusedAtMostOnce`, which is expected to fail.

## Release 0.7.0

Fixed by the [history](../write-histories.md). The retry keeps its timestamp, and runs because its rows are as they were at the challenge. Test: `timestampsThatDoNotAdvanceAreNotRefused`.
