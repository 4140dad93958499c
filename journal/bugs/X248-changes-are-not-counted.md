# X248: the size of an outcome omitted its changes

- **Found by** the developer (a model), while testing [X200](X200-large-deletion-with-a-feed.md) at its limit. The feed's journal had listed it as remaining.
- **Symptom.** A deletion of 48 MiB in a table with a feed counted as a few kilobytes: in a replica's memory, in a copy's deferred outcomes, and in the throttle on large messages.
- **Cause.** Each of those summed only the writes.
- **Fix.** They use `Effect.countBytes`, which includes the changes.
- **Cost.** Tables with a feed reach those limits earlier, by the bytes that they really hold.
- **Test.** `EffectTest.sizeOfAnOutcomeIncludesItsChanges`.
- **On real nodes.** Three nodes with heaps of 1 GiB shared four busy CPUs. A single deletion of 50 rows of 1 MB took 0.9 to 1.5 s, before this fix. Seven at once, with retries, all applied within 16 s after it, and no node exited.
  But meanwhile the nodes answered `Unavailable` for some seconds, before and after the fix. The cause of that was not established.
