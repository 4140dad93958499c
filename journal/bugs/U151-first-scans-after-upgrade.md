# U151: slow first scans of data from an earlier release

**Open.** After a start on the data of the compatibility test for release 0.6.0, a scan of a table with a few rows takes about 1 s. At `81ab309a` the slowest took 0.26 s.
The cause is unknown. While scans also waited for the [background budget](../background-budget.md), they took 3 to 5 s, and that test timed out.
