# W366: a table that was restored into a copy of its cluster had longer TTLs

- **Found by** a tester (a model), on unchanged nodes of the development version of 0.8.0.
- **Symptom.** A cell with 571 s left had 600 s left in a cluster that ran on earlier cold copies of the disks.
- **Cause.** The fix of W252 converted no cell for a target with the archive's cluster ID. A copy has that ID, but its cluster time is behind by its age.
- **Fix.** Cells are converted if the target's cluster time has not reached the restored point. A copy whose time has passed it cannot be told from the original after an outage, so its lag still delays the expiry, as in 0.7.0.
- **Cost.** None.
- **Test.** `TimeShiftTest.sameClusterShiftsCellsOnlyIfItHasNotReachedThePoint`.
