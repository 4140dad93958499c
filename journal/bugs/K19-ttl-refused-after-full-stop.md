# K19: writes with a TTL were refused on healthy ranges

**Found by** the project, which admitted it for reboots. A model that tested real nodes showed it without one: the wall clocks stepped by 1 s during a full stop,
and one range stayed without a majority.

**Cause.** A node took any difference between its wall clock and its monotonic clock for a suspension, and so no longer called its time settled.

**Fix.** It also asks the kernel, whose boot clock counts suspensions. A stopped node now trusts its monotonic clock as far as a running one does.

**Still open.** After a reboot, the reachable nodes cannot tell whether the majority of the other range is dead, or runs behind a partition with a time that has counted the outage.
In the second case, a TTL that starts now loses the outage when the sides meet. Only the operator can know, and says so with `step-clock --without-majority`. The
argument assumes one time for the cluster; [a time for each range](../cluster-time.md) would avoid it, and was not tried. A stop of more than 2 minutes has the same
effect, because the other side may have slewed by 0.1% of it.

**Tests.** `TtlStartTest.stopWithoutRebootCountsAndStaysSettledDespiteAClockStep` and `suspensionDuringAStopUnsettlesTheTime`. Expected to fail:
`healthyRangesStartTtlsAfterARebootOrALongStop`.

**Cost.** One more field in `membership/clock`. A pause by a hypervisor that the kernel does not count now has the effect of [K1](K1-suspension.md) also while the process is stopped.
