# K6: an outage did not count toward TTLs

**Found by** the project, which admitted it for reboots. A model that tested real nodes showed it without one: all processes stopped, the wall clocks stepped
back, and a cell outlived its TTL.

**Cause.** The wall clock could lower the elapsed time that the monotonic clock proves, because a container may have a monotonic clock of its own.

**Fix.** The offset of the time namespace is part of the clock's identity, beside the boot ID. With the same identity, the monotonic clock alone decides.

**Still open, with a reboot.** Take an outage of an hour, and an outage of a second after which all wall clocks are an hour fast. Every disk and clock shows the same in
both. Counting the hour deletes live cells in the second case, so it is not counted. `admin step-clock` then also shortens the TTL of cells that were written since. That part
is possible to fix. Three designs were examined, and none was built:

| Design | Obstacle |
|---|---|
| Each cell stores the lag at its write, and adds it after a step | It revives cells that had expired before a step that is shorter than the lag. |
| A sweep lengthens the newer TTLs before the step | Leases outlast their TTL for the whole sweep, and by the whole step if that fails. |
| Expiry consults a table of outages and steps | Every command, read and backup needs the table, before the step can take effect. Its start is not one time: a node that misses the step uses the old time for 5 s, and an incomplete step can take effect at any later time. |

**Tests.** `TtlStartTest.stopWithoutRebootCountsAndStaysSettledDespiteAClockStep`, `KernelClocksTest`. Expected to fail: `TtlStartTest.outageWithARebootOfAllMachinesCounts`
and `stepSparesCellsWrittenSinceTheOutage`.

**Cost.** Two machines with the same boot ID, such as clones of one memory snapshot, are taken for one if a disk moves between them.
