package io.rondo.verify.run;

import io.rondo.verify.fault.AddressFaults;
import io.rondo.verify.fault.ClockFaults;
import io.rondo.verify.fault.DiskFaults;
import io.rondo.verify.fault.FaultAction;
import io.rondo.verify.fault.LocalArchive;
import io.rondo.verify.fault.LocalCluster;
import io.rondo.verify.fault.NetworkFaults;
import io.rondo.verify.fault.OldDiskFaults;
import io.rondo.verify.fault.ProcessFaults;
import io.rondo.verify.fault.RingFaults;
import io.rondo.verify.fault.UpgradeFaults;
import io.rondo.verify.workload.WorkloadType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A cluster, its load and its faults.
 *
 * @param faultSequences the sequences run side by side; each draws its faults from its own list
 * @param changesRing whether nodes join, rejoin or leave
 * @param startOptions further options of {@code cluster start}
 */
public record Scenario(
        String name,
        int nodeCount,
        List<WorkloadType> workloads,
        List<List<FaultAction>> faultSequences,
        boolean changesRing,
        List<String> startOptions) {

    /** Longer than the time for which a fault excuses failed requests. */
    private static final Duration COMBINED_FAULT_GAP = Duration.ofSeconds(5);

    private static final List<WorkloadType> GENERAL = List.of(
            WorkloadType.REGISTER,
            WorkloadType.REGISTER,
            WorkloadType.DELETION,
            WorkloadType.DELETION,
            WorkloadType.TRANSACTION,
            WorkloadType.TRADE,
            WorkloadType.DROP);
    private static final List<WorkloadType> WITH_EXPIRY = Stream.concat(
                    GENERAL.stream(), Stream.of(WorkloadType.EXPIRY, WorkloadType.EXPIRY))
            .toList();
    private static final List<WorkloadType> WITH_LONG_EXPIRY = Stream.concat(
                    WITH_EXPIRY.stream(), Stream.of(WorkloadType.LONG_EXPIRY))
            .toList();
    private static final List<WorkloadType> TRADES = List.of(WorkloadType.TRADE, WorkloadType.TRANSACTION);
    private static final List<WorkloadType> DROPS =
            List.of(WorkloadType.DROP, WorkloadType.DROP, WorkloadType.CLAIM, WorkloadType.DELETION);

    private static final List<WorkloadType> INDEXES = List.of(WorkloadType.UNIQUE, WorkloadType.INDEX);

    private static final List<FaultAction> KILLS = List.of(
            ProcessFaults::killNode,
            ProcessFaults::killNode,
            ProcessFaults::killNodeDuringRestart,
            ProcessFaults::killTwoNodes);
    private static final List<FaultAction> PAUSES = List.of(ProcessFaults::pauseNode);
    private static final List<FaultAction> PROCESS = concat(KILLS, PAUSES, PAUSES);
    private static final List<FaultAction> PARTITIONS =
            List.of(NetworkFaults::isolateNode, NetworkFaults::isolateNodeOneWay);
    private static final List<FaultAction> NETWORK =
            concat(PARTITIONS, List.of(NetworkFaults::dropMessages, NetworkFaults::delayMessages));
    private static final List<FaultAction> CLOCKS =
            List.of(ClockFaults::offsetClocks, ClockFaults::offsetClocks, ClockFaults::jumpAllClocks);
    private static final List<FaultAction> CLOCKS_WITH_RESTARTS = List.of(
            ClockFaults::restartWithWrongClock,
            ClockFaults::restartWithWrongClock,
            ClockFaults::restartAllWithWrongZone,
            ClockFaults::restartDuringSlew);
    private static final FaultAction MOST_CLOCKS = combineFaults(
            ClockFaults::offsetMostClocks,
            ClockFaults::restartAllWithMostClocksWrong,
            ClockFaults::restartTwoZonesWithDividedZone);
    private static final FaultAction ADDRESSES = combineFaults(
            AddressFaults::moveNodes,
            AddressFaults::shuffleAllNodes,
            AddressFaults::moveAllNodes,
            AddressFaults::startEmptyNodeInWrongZone);
    private static final List<FaultAction> DISKS =
            List.of(DiskFaults::wipeDisk, DiskFaults::rollBackDisk, DiskFaults::corruptDisk);
    private static final List<FaultAction> OLD_DISKS = List.of(
            OldDiskFaults::restoreWithoutReboot,
            OldDiskFaults::restoreWithReboot,
            OldDiskFaults::restoreAfterPowerLoss,
            OldDiskFaults::rebootAllNodes);
    private static final List<FaultAction> LONG_ABSENCE = List.of(ProcessFaults::stopNodeForLong);
    private static final List<FaultAction> RING = List.of(RingFaults::resizeRing, RingFaults::resizeRingWithFailure);
    private static final List<FaultAction> OUTAGES = List.of(
            DiskFaults::wipeDisk, DiskFaults::rollBackDisk, ProcessFaults::stopZone, ProcessFaults::killAllNodes);
    /** Leaves a returning replica no journal to catch up from. */
    private static final List<String> SHORT_JOURNAL = List.of("--set=history_bytes=0", "--set=checkpoint_bytes=64KiB");

    private static final List<FaultAction> STORE_AND_SCHEMA =
            List.of(LocalArchive::interruptStore, LocalArchive::changeSchema);

    /** No fault moves all clocks, because a restore takes its time from those. */
    private static final List<FaultAction> MINORITY_CLOCKS = List.of(ClockFaults::offsetClocks);

    public static final List<Scenario> ALL = List.of(
            createFixed("kill", 3, GENERAL, List.of(KILLS)),
            createFixed("restart", 3, GENERAL, List.of(List.of(ProcessFaults::restartNodeGracefully))),
            createFixed("pause", 3, GENERAL, List.of(PAUSES)),
            createFixed("resend", 3, List.of(WorkloadType.RESEND), List.of(PROCESS, NETWORK)),
            createFixed("network", 3, GENERAL, List.of(NETWORK)),
            createFixed("skew", 4, WITH_EXPIRY, List.of(CLOCKS)),
            createFixed("skew-restart", 6, WITH_EXPIRY, List.of(CLOCKS_WITH_RESTARTS)),
            createFixed("clock", 4, WITH_LONG_EXPIRY, List.of(List.of(MOST_CLOCKS))),
            new Scenario("address", 6, GENERAL, List.of(List.of(ADDRESSES)), true, List.of()),
            new Scenario("disk", 3, GENERAL, List.of(DISKS), true, List.of()),
            new Scenario("old-disk", 3, GENERAL, List.of(OLD_DISKS), true, List.of()),
            createFixed("reboot", 5, GENERAL, List.of(List.of(OldDiskFaults::rebootBesideDeadNode))),
            new Scenario("corrupt", 3, GENERAL, List.of(List.of(DiskFaults::corruptDisk)), true, List.of()),
            new Scenario(
                    "rejoin", 4, GENERAL, List.of(List.of(DiskFaults::wipeDisk), PROCESS, NETWORK), true, List.of()),
            createFixed("zone", 6, GENERAL, List.of(List.of(ProcessFaults::stopZone, NetworkFaults::isolateZone))),
            new Scenario(
                    "regions",
                    6,
                    WITH_EXPIRY,
                    List.of(List.of(combineFaults(ProcessFaults::stopZone, NetworkFaults::isolateZone))),
                    false,
                    List.of(LocalCluster.REGIONS_OPTION)),
            createFixed(
                    "majority",
                    6,
                    GENERAL,
                    List.of(List.of(ProcessFaults::stopZoneAndNode, NetworkFaults::splitCluster))),
            createFixed("all-down", 3, GENERAL, List.of(List.of(ProcessFaults::killAllNodes))),
            createFixed("catch-up", 3, GENERAL, List.of(LONG_ABSENCE)),
            new Scenario("snapshot", 3, GENERAL, List.of(LONG_ABSENCE), false, SHORT_JOURNAL),
            createFixed("mixed", 3, WITH_EXPIRY, List.of(PROCESS, NETWORK, CLOCKS)),
            new Scenario(
                    "expiry",
                    3,
                    List.of(
                            WorkloadType.LARGE_EXPIRY,
                            WorkloadType.DELETION,
                            WorkloadType.REGISTER,
                            WorkloadType.TRADE),
                    List.of(concat(PROCESS, LONG_ABSENCE), NETWORK, CLOCKS),
                    false,
                    SHORT_JOURNAL),
            createFixed("trade", 5, TRADES, List.of(PROCESS, NETWORK, CLOCKS)),
            createFixed("ledger", 5, List.of(WorkloadType.LEDGER), List.of(PROCESS, NETWORK, CLOCKS)),
            createFixed("drop", 4, DROPS, List.of(concat(PROCESS, NETWORK))),
            createFixed("index", 3, INDEXES, List.of(PROCESS, NETWORK, CLOCKS)),
            new Scenario("index-ring", 4, INDEXES, List.of(RING, PROCESS, NETWORK), true, List.of()),
            createFixed(
                    "drop-majority",
                    6,
                    List.of(WorkloadType.LASTING_DROP),
                    List.of(List.of(ProcessFaults::stopZoneAndNode))),
            createFixed("migrate", 3, List.of(WorkloadType.MIGRATION), List.of(PROCESS, NETWORK)),
            createFixed("archive", 3, TRADES, List.of(PROCESS, NETWORK, MINORITY_CLOCKS, STORE_AND_SCHEMA)),
            new Scenario(
                    "archive-ring",
                    4,
                    TRADES,
                    List.of(List.of(RingFaults::resizeRing), OUTAGES, STORE_AND_SCHEMA),
                    true,
                    List.of()),
            new Scenario("replace", 4, GENERAL, List.of(List.of(RingFaults::replaceLiveNode)), true, List.of()),
            new Scenario(
                    "archive-mixed",
                    4,
                    TRADES,
                    List.of(
                            concat(RING, List.of(DiskFaults::wipeDisk)),
                            PROCESS,
                            NETWORK,
                            MINORITY_CLOCKS,
                            STORE_AND_SCHEMA),
                    true,
                    List.of()),
            new Scenario("resize", 4, GENERAL, List.of(List.of(RingFaults::resizeRing)), true, List.of()),
            new Scenario("ring", 4, GENERAL, List.of(RING, PROCESS, NETWORK, CLOCKS), true, List.of()),
            new Scenario(
                    "ring-outage", 4, GENERAL, List.of(List.of(RingFaults::resizeRing), OUTAGES), true, List.of()));

    public static Optional<Scenario> findByName(String name) {
        return ALL.stream().filter(scenario -> scenario.name().equals(name)).findAny();
    }

    /** Whether the run starts an archive, and restores from it at the end. */
    public boolean hasArchive() {
        return faultSequences.contains(STORE_AND_SCHEMA);
    }

    /** The same nodes, settings and load, with a rolling upgrade instead of the faults. */
    public Scenario toUpgrade() {
        return new Scenario(
                name + "-upgrade",
                nodeCount,
                workloads,
                List.of(List.of(UpgradeFaults::upgradeCluster)),
                false,
                startOptions);
    }

    private static Scenario createFixed(
            String name, int nodeCount, List<WorkloadType> workloads, List<List<FaultAction>> faultSequences) {
        return new Scenario(name, nodeCount, workloads, faultSequences, false, List.of());
    }

    /** One fault that consists of all {@code actions} in random order, so that even a short run has each. */
    private static FaultAction combineFaults(FaultAction... actions) {
        return (injector, random) -> {
            List<FaultAction> order = new ArrayList<>(List.of(actions));
            Collections.shuffle(order, random);
            for (FaultAction action : order) {
                action.injectFault(injector, random);
                Thread.sleep(COMBINED_FAULT_GAP);
            }
        };
    }

    @SafeVarargs
    private static List<FaultAction> concat(List<FaultAction>... lists) {
        return Stream.of(lists).flatMap(List::stream).toList();
    }
}
