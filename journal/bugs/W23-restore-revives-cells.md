# W23: a restore revived expired cells

**Found by.** A tester (a model), on real nodes.

**Symptom.** A cell that had expired in a source that was founded with fast clocks was alive after the restore.

**Cause.** The time since the backup was the lower of the differences in cluster time and in the command's wall clock. The first
was negative, and counted as 0.

**Fix.** A backup also records the nodes' calendar time, which replaces cluster time if that shows a negative interval.

**Tried and undone.** Taking the longer of cluster time and calendar time. A tester (a model) set all wall clocks an hour wrong during a backup or a
restore, as one bad time source does. Calendar time and the command's clock then outvoted the right cluster time, and the restore deleted 100 of 100 live cells.

**Impossible.** If the source's cluster time led by less than the backup's age, or the command's clock is behind, cells expire late by that error. Take two histories:

| | Founding | Then all wall clocks step back 10 minutes | Backup | Restore, with right clocks |
|---|---|---|---|---|
| A | clocks 10 minutes fast | and are right | at 12:00 | at 12:30 |
| B | clocks right | and are slow | at 12:10, shown as 12:00 | at 12:30 |

Every reading of every clock is equal in both, so no further record would tell them apart. A cell with 25 minutes left has expired in A, and is alive in B.
The restore keeps it, because deleting it loses data in B. `TimeShiftTest` has both histories, and A is expected to fail.
Likewise, a slow clock of the restoring command reads the same as a right one beside a target that was founded with fast clocks.

A tester (a model) revived a cell with only the command's clock 35 s slow. Every reading is then that of a right command and a new cluster whose clocks are all 35 s fast, where the cell is alive.

**Test.** `TimeShiftTest`.

**Cost.** One more field in the manifest, which earlier releases ignore.

## Independent check for 0.7.0

A model that had not written the argument checked it. It holds for both cases, by the readings that `TimeShift` gets. It omitted the mirror case: if the new cluster and the command share a fast clock, every reading is that of
a later restore, and cells expire **early**. Only a restore that never counts the backup's age would avoid that, and it would revive every expired lease. The backup is unchanged, so the restore can be repeated.
The [fault model](../../docs/guarantees.md#fault-model) states both.
