# X4: a read past deleted rows exhausted the heap

**Found by** a model tester, on real nodes: after `TRUNCATE`, or deletes by key, of 30,000 rows of 20 KB, the scrub stopped every replica, again at each restart.

**Cause.** A read doubled its requests without a bound, and kept every row that the write buffers hid.

**Fix.** A request loads at most 4 MiB. Between requests the read drops the hidden rows, and those beyond a finished page. Hidden rows no longer count toward a read's byte limit.
With only that, the restarted cluster's reads timed out, because an idle node never flushed the deletions. A read that drops 32 MiB now starts a flush.

**Test.** `ReadMemoryTest` reads past 100 MB with a heap of 64 MiB.

**Cost.** A read above 4 MiB returns to its event loop between requests. It still loads each hidden row once, so it can time out until a compaction has removed them.
