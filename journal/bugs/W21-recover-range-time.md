# W21: recover-range reported a time in the future

**Found by.** A tester (a model), on real nodes.

**Symptom.** After fast clocks, `MAY_BE_LOST` named a date up to the year 4310, and so claimed that lost writes were present.

**Cause.** It printed the survivor's raw timestamp, which may be rebased, and which leads the date in a cluster that was founded
with fast clocks.

**Fix.** `ClockLead` converts it to the earliest date that it can stand for. Subtracting only the current lead is not enough: an
uncounted outage, which is likely before this command, reduces it. So a node stores the lead when it changes. A timestamp above
cluster time is reported as `any write`.

**Test.** `RangeRecoveryTest.reportedDatePrecedesTheLossInClusterFoundedWithFastClocks`.

**Cost.** The file `membership/clock-lead`, only where cluster time has led the date by a second. A node knows no lead from before
its join.
