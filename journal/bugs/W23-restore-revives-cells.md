# W23: a restore revived expired cells

**Found by.** A tester (a model), on real nodes.

**Symptom.** A cell that had expired in a source that was founded with fast clocks was alive after the restore.

**Cause.** The time since the backup was the lower of the differences in cluster time and in the command's wall clock. The first
was negative, and counted as 0.

**Fix.** A backup also records the nodes' calendar time. An interval counts if the command's clock and either of the nodes' clocks
show it. A side that shows a negative interval is ignored, which also covers earlier backups. The median of the three was
rejected: a target with fast clocks would expire cells early. If the command's clock is behind by less than the backup's age, or
the source's clocks were still fast by less than that, cells still expire late by that error: those cases look like a fast clock
on the other side.

**Test.** `TimeShiftTest`.

**Cost.** One more field in the manifest, which earlier releases ignore.
