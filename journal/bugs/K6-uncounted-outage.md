# K6: an outage did not count toward TTLs

**Found by** the project, which admitted it for reboots. A model that tested real nodes showed it without one: all processes stopped, the wall clocks stepped
back, and a cell outlived its TTL.

**Cause.** The wall clock could lower the elapsed time that the monotonic clock proves, because a container may have a monotonic clock of its own.

**Fix.** The offset of the time namespace is part of the clock's identity, beside the boot ID. With the same identity, the monotonic clock alone decides.

**Still open, with a reboot.** Take an outage of an hour, and an outage of a second after which all wall clocks are an hour fast. Every disk and clock shows the same in
both. Counting the hour deletes live cells in the second case, so it is not counted. `admin step-clock` then also shortens the TTL of cells that were written since. That part
is possible to fix, and was not tried: it needs a second deadline in each cell, and both times in every transaction.

**Tests.** `TtlStartTest.stopWithoutRebootCountsAndStaysSettledDespiteAClockStep`, `KernelClocksTest`. Expected to fail: `TtlStartTest.outageWithARebootOfAllMachinesCounts`
and `stepSparesCellsWrittenSinceTheOutage`.

**Cost.** Two machines with the same boot ID, such as clones of one memory snapshot, are taken for one if a disk moves between them.
