# X32: the short token lists of many tables had no bound

- **Found by** a model, by reading. It was shown in process, not on real nodes.
- **Cause.** Lists of up to 64 tokens were exempt from the limit of 4 MiB. Each table of 250,000 partitions took 2 MB of heap.
- **Fix.** At 8 MiB for an event loop, a list that would exceed two tokens is dropped.
- **What remains.** A table with rows in all 4,096 segments still takes an entry in each.
- **Test.** `SegmentTableTest`.
- **Cost.** Past that limit, scans of such tables also read the rows of other tables.
