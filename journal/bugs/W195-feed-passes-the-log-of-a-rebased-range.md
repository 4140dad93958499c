# W195: the feed could pass the end of a rebased range's log

- **Found by** reading, while fixing U220. It was not seen on a cluster.
- **Cause.** A range whose timestamps were ahead of the clock has an interval that ends in the future. The interval of its rebase ends in the past, so the feed forgot that one first. The log then seemed complete up to the future time, and changes that were uploaded late could be skipped.
- **Fix.** An interval is kept until the cursor has passed both of its ends.
- **Test.** `ArchiveTest.logOfRebasedRangeEndsAtItsLastInterval`, which fails without it.
