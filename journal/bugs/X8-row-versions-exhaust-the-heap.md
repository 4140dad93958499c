# X8: the old versions of a large row exhausted the heap

**Found by** a model tester, on real nodes: concurrent `LIMIT 1` reads of a 12 MB row that had been updated ten times stopped the nodes.

**Cause.** A slice copied the row from every table file before it chose the newest.

**Fix.** A large value is not copied if the lookup has a newer version of its key.

**Test.** `ReadMemoryTest`, workload `OLD_VERSIONS`.

**Cost.** None. The old blocks are still read, one at a time, because they can hold other rows.
