# K19: writes with a TTL were refused on healthy ranges

**Found by** the project, which admitted it for reboots. A model that tested real nodes showed it without one: the wall clocks stepped by 1 s during a full stop,
and one range stayed without a majority.

**Cause.** A node took any difference between its wall clock and its monotonic clock for a suspension, and so no longer called its time settled.

**Fix.** A backward step no longer counts as one.

**Tried and undone.** Trusting the kernel's count of suspensions alone made forward steps work too. But a pause by a hypervisor shows only in the wall clock, so that
node then started TTLs at an old time, which ends them early. The two give the same inputs, so a forward step during a stop still unsettles the time.

**Still open.** After a reboot, the reachable nodes cannot tell whether the majority of the other range is dead, or runs behind a partition with a time that has counted the outage.
In the second case, a TTL that starts now loses the outage when the sides meet. Only the operator can know, and says so with `step-clock --without-majority`. The
argument assumes one time for the cluster; [a time for each range](../cluster-time.md) would avoid it, and was not tried. A stop of more than 2 minutes has the same
effect, because the other side may have slewed by 0.1% of it.

**Tests.** `TtlStartTest.stopWithoutRebootCountsDespiteAClockStep` and `suspensionDuringAStopUnsettlesTheTime`. Expected to fail:
`healthyRangesStartTtlsAfterARebootOrALongStop`.

**Cost.** One more field in `membership/clock`.

**In 0.7.0** `--without-majority` is gone, because it could shorten TTLs ([K6](K6-uncounted-outage.md)). The operator starts the missing replicas, or declares them lost.
