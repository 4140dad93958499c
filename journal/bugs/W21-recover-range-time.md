# W21: recover-range reported a time in the future

**Found by.** A tester (a model), on real nodes.

**Symptom.** After fast clocks, `MAY_BE_LOST` named a date up to the year 4310, and so claimed that lost writes were present.

**Cause.** It printed the survivor's raw timestamp, which may be rebased, and which leads the date in a cluster that was founded
with fast clocks.

**Fix.** `ClockLead` converts it to the earliest date that it can stand for. Subtracting only the current lead is not enough: an
uncounted outage, which is likely before this command, reduces it. So a node stores the lead when it changes. A timestamp above
cluster time is reported as `any write`.

The first fix was incomplete, as a second tester (a model) showed: it measured the lead only against calendar time, which equals cluster
time on a survivor that starts alone. The lead over the node's own wall clock now counts too. If it has grown while the node was down, the
earlier lead is unknown, and earlier timestamps are reported as `any write`. A survivor whose own clock is still fast reports a date by that clock.

**Test.** `RangeRecoveryTest.reportedDatePrecedesTheLossInClusterFoundedWithFastClocks` and
`reportedDatePrecedesTheLossIfOnlyTheSurvivorHasACorrectClock`.

**Cost.** The file `membership/clock-lead`, only where cluster time has led the date by a second. A survivor with a slow wall clock
reports an earlier date than necessary, or `any write`.
