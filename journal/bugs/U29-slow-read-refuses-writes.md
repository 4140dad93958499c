# U29: one slow read refused all writes of an event loop

- **Found by** a model, by reading. It was shown in process, not on real nodes.
- **Cause.** A flushed write buffer was freed only after every earlier read had ended. Meanwhile the other buffer filled.
- **Fix.** Once the active buffer is full, the flushed one is freed. The reads whose spans it affects start again.
- **What remains.** A read that has restarted three times keeps the buffer, or it might never end.
- **Test.** `SlowReadTest`, whose `readBlocksNoWriteAfterThreeRestarts` is expected to fail.
- **Cost.** Such a read can take four times as long.
