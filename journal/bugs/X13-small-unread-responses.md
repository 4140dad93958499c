# X13: clients that stopped reading exhausted direct memory

- **Found by** a tester (a model), on release 0.5.0.
- **Symptom.** 3,000 clients each requested 80 values of 33 KB, one at a time, and read none.
- **Cause.** Buffers below 64 KiB did not count toward the limit of the node, and each connection could hold 1 MiB of them.
- **Fix.** All buffers count. Past half of the limit, a connection with any unsent byte is not read. At twice the limit it is closed. The first version also took bytes that the loop had not flushed for a backlog, and a tester (a model) made one stalled client fail a third of the reads of another.
- **Test.** `ClientMemoryTest.smallUnreadResponsesCountTowardTheLimit`.
- **Cost.** A promise and two updates of a shared counter for each write to a socket.

**`PREPARE`, fixed.** Its response has up to 16 MiB, and was never discarded, so each new connection could add one. A developer (a model) found that by reading. It now gets `Overloaded` like a result
(`ClientMemoryTest.largePrepareResponseIsDiscardedAtTheLimit`).
