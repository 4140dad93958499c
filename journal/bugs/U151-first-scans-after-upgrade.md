# U151: slow first scans of data from an earlier release

**Fixed.** After a start on the data of the compatibility test for release 0.6.0, a scan of a table with a few rows took about 1 s. At `81ab309a` the slowest took 0.26 s.
While scans also waited for the [background budget](../background-budget.md), they took 3 to 5 s, and that test timed out.

`ebfa0299` added the highest time of a request ID to the root of the [table index](../table-scans.md), and discarded every index whose root lacked it. So the first scan after an upgrade read all rows
of the node twice, once for its result and once for the rebuild. On a large node that would have taken hours.

The lists of an older root now stay valid. Only the bound is missing, which the root records for each segment. Bloom filters answer for request IDs there until the scrub's pass has rebuilt the segment.
`GroupIndexTest.indexOfRelease060KeepsItsListsAndHidesNoWriteOnceKey` read 604 rows instead of 3 without the fix.
