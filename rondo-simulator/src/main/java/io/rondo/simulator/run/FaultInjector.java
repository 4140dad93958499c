package io.rondo.simulator.run;

import io.rondo.protocol.api.DiskPressure;
import io.rondo.protocol.message.OutcomeStored;
import io.rondo.protocol.message.ProposalReport;
import io.rondo.protocol.row.Keys;
import io.rondo.simulator.cluster.Cluster;
import io.rondo.simulator.cluster.Machine;
import io.rondo.simulator.cluster.NetworkRule;
import io.rondo.simulator.cluster.NodeProcess;
import io.rondo.simulator.cluster.Packet;
import io.rondo.simulator.cluster.Step;
import io.rondo.simulator.core.Environment;
import io.rondo.simulator.core.SeededRandom;
import io.rondo.simulator.ring.MembershipRing;
import io.rondo.simulator.ring.RingEvent;
import io.rondo.simulator.workload.TestRows;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * Injects random faults. Half of them wait for a step of some node, chosen uniformly among the kinds of step seen so
 * far, and strike that node. Rare steps, such as a recovery or a snapshot, are thus hit as often as common ones.
 */
public final class FaultInjector {
    private static final long SECOND_MICROS = 1_000_000;
    private static final long YEAR_MICROS = 365L * 24 * 3600 * 1_000_000;

    private final Cluster cluster;
    private final BooleanSupplier hasLostNode;
    private final Environment environment;
    private final SeededRandom random;
    private final long roundMicros;
    private final long meanIntervalMicros;
    private final long maxDurationMicros;
    private final List<Fault> faults = new ArrayList<>();
    private final Set<Object> seenSteps = new LinkedHashSet<>(List.of(Step.values()));
    private final Map<Object, Fault> faultsByTrigger = new HashMap<>();
    private final Set<Runnable> repairs = new LinkedHashSet<>();
    private boolean isRunning;

    /** Plans about {@code faultCount} faults in {@code durationMicros}. */
    public FaultInjector(Cluster cluster, int faultCount, long durationMicros, BooleanSupplier hasLostNode) {
        this.cluster = cluster;
        this.hasLostNode = hasLostNode;
        this.environment = cluster.getEnvironment();
        this.random = environment.random().split();
        this.roundMicros = environment.parameters().getRoundMicros();
        this.meanIntervalMicros = durationMicros / faultCount;
        this.maxDurationMicros = Math.max(2 * roundMicros, meanIntervalMicros * random.nextLogUniform(1, 16));
        double enabledShare = random.choose(List.of(0.15, 0.4, 0.8));
        for (Fault fault : Fault.values()) {
            if (random.nextChance(enabledShare)) {
                faults.addAll(Collections.nCopies(random.nextInt(1, 4), fault));
            }
        }
        faults.addAll(
                Collections.nCopies(random.nextInt(faults.isEmpty() ? 1 : 0, 2 + faults.size() / 2), Fault.CRASH));
    }

    public void replaceFault(Fault unsupported, Fault replacement) {
        Collections.replaceAll(faults, unsupported, replacement);
    }

    public void start() {
        environment.trace().log("faults", "are", faults.stream().distinct().toList());
        isRunning = true;
        if (random.nextChance(0.15)) {
            delayOutcomeReplication();
        }
        // Without reports, replicas also recover the transactions of live coordinators, and race with those.
        if (roundMicros % 2 == 0) {
            repairs.add(installRule(packet -> packet.payload() instanceof ProposalReport, (_, _) -> {}));
        }
        cluster.setStepListener(this::onStep);
        scheduleFault();
        if (random.nextBoolean()) {
            keepSelectiveOutage(random.nextLogUniform(10, 300) * roundMicros);
        }
    }

    /** Adds outages that outlast the timers of cluster time. They would hide other faults, so most runs have none. */
    public void scheduleDividedOutages(long durationMicros) {
        while (random.nextChance(0.25)) {
            environment.queue().schedule(random.nextLong(durationMicros), this::startDividedOutage);
        }
    }

    /** Ends every fault and restarts every crashed node. Clocks stay wrong in some runs. */
    public void stop() {
        isRunning = false;
        cluster.setStepListener((_, _) -> {});
        List.copyOf(repairs).forEach(this::runRepair);
        if (random.nextChance(0.7)) {
            cluster.getMachines().forEach(machine -> machine.setClockOffsetMicros(0));
        }
    }

    /** Schedules that lose a few particular messages for a long time reveal the bugs that need the most steps. */
    private void keepSelectiveOutage(long meanDurationMicros) {
        if (isRunning) {
            long durationMicros = random.nextAround(meanDurationMicros);
            Runnable repair = startOutage(selectCombinations());
            repairs.add(repair);
            environment.queue().schedule(durationMicros, () -> {
                runRepair(repair);
                keepSelectiveOutage(meanDurationMicros);
            });
        }
    }

    /** Keeps the outcomes of transactions with several tokens unreplicated for long, so that copies and moves overlap with them. */
    private void delayOutcomeReplication() {
        repairs.add(installRule(
                packet -> packet.payload() instanceof OutcomeStored,
                (_, delivery) -> cluster.getNetwork().delay(random.nextLong(200 * roundMicros), delivery)));
    }

    private void scheduleFault() {
        environment.queue().schedule(random.nextLong(2 * meanIntervalMicros), () -> {
            if (isRunning) {
                if (random.nextBoolean()) {
                    inject(random.choose(faults), random.choose(cluster.getMachines()));
                } else {
                    Object step = random.nextChance(0.3) ? Step.PROPOSAL : random.choose(List.copyOf(seenSteps));
                    faultsByTrigger.put(step, random.choose(faults));
                }
                scheduleFault();
            }
        });
    }

    private void onStep(Machine machine, Object step) {
        seenSteps.add(step);
        Fault fault = faultsByTrigger.remove(step);
        if (fault == Fault.CLOCK_SKEW || fault == Fault.CLOCK_JUMP) {
            // A pause or another thread can change a clock between two readings of one step.
            inject(fault, machine);
        } else if (fault != null) {
            environment.queue().schedule(random.nextBoolean() ? 0 : random.nextLong(roundMicros), () -> {
                if (isRunning) {
                    inject(fault, machine);
                }
            });
        }
    }

    private void inject(Fault fault, Machine machine) {
        environment.trace().log(machine, "is the target of", fault);
        cluster.countEvent(fault, 1);
        NodeProcess process = machine.getProcess();
        switch (fault) {
            case LOSS -> addRule(selectShare(0.5), (_, _) -> {});
            case DUPLICATION ->
                addRule(selectShare(0.5), (packet, delivery) -> {
                    delivery.run();
                    createDelay(maxDurationMicros).apply(packet, delivery);
                });
            case REORDERING -> addRule(selectShare(1), createDelay(5 * roundMicros));
            case LONG_DELAY -> addRule(selectShare(0.3), createDelay(1_000 * roundMicros));
            case MESSAGE_TYPE_OUTAGE -> addOutage(selectMessageType(machine));
            case SELECTIVE_OUTAGE -> addOutage(selectCombinations());
            case PARTITION, ONE_WAY_PARTITION -> addOutage(selectCrossing(machine, fault == Fault.PARTITION));
            case LINK_FAILURE -> {
                Machine peer = random.choose(cluster.getMachines());
                addOutage(packet ->
                        packet.sender().equals(machine) && packet.receiver().equals(peer));
            }
            case STALE_RETURN -> {
                if (process != null) {
                    process.holdTopologies();
                    Runnable reconnection = startOutage(packet ->
                            packet.sender().equals(machine) != packet.receiver().equals(machine));
                    Runnable release = process::releaseTopologies;
                    repairs.add(release);
                    scheduleRepair(() -> {
                        reconnection.run();
                        environment.queue().schedule(random.nextLong(200 * roundMicros), () -> runRepair(release));
                    });
                }
            }
            case FALSE_SUSPICION -> {
                if (process != null && process.isServing()) {
                    process.reportUnreachable(
                            random.choose(cluster.getServingProcesses()).getNodeId());
                }
            }
            case PAUSE -> {
                if (process != null) {
                    process.pause();
                    scheduleRepair(process::resume);
                }
            }
            case SLOW_CPU -> {
                machine.setTaskMicros(random.nextLogUniform(roundMicros / 20, roundMicros));
                scheduleRepair(() -> machine.setTaskMicros(0));
            }
            case SLOW_SYNC -> {
                machine.setExtraSyncMicros(random.nextLogUniform(roundMicros, 100 * roundMicros));
                scheduleRepair(() -> machine.setExtraSyncMicros(0));
            }
            case DISK_FAILURE -> {
                machine.getDataDirectory().journal().setFailed(process != null && process.isServing());
                scheduleRepair(() -> {
                    machine.crash(Machine.CrashKind.TORN_WRITES);
                    machine.start();
                });
            }
            case ROW_STORE_BACKLOG -> {
                machine.setBacklogged(true);
                machine.setDiskPressure(
                        DiskPressure.values()[Math.floorMod(environment.getNowMicros(), DiskPressure.values().length)]);
                scheduleRepair(() -> {
                    machine.setBacklogged(false);
                    machine.setDiskPressure(DiskPressure.NONE);
                });
            }
            case ROW_DAMAGE -> damageRows(machine);
            case SCHEMA_CHANGE -> {
                long version = environment.getNowMicros();
                machine.raiseSchemaFence(version);
                scheduleRepair(() -> cluster.getMachines().forEach(other -> other.raiseSchemaFence(version)));
            }
            case CLOCK_SKEW -> skewClock(machine, 300 * roundMicros);
            case CLOCK_JUMP -> skewClock(machine, YEAR_MICROS);
            case SHARED_CLOCK_JUMP -> skewMostZones();
            case CRASH -> crash(machine);
            case MULTIPLE_CRASH -> {
                double share = random.choose(List.of(0.5, 1.0));
                cluster.getMachines().stream()
                        .filter(other -> other.equals(machine) || random.nextChance(share))
                        .forEach(this::crash);
            }
        }
    }

    /** Half of the crashes also lose some of the messages in flight, as if a broadcast had been interrupted. */
    private void crash(Machine machine) {
        machine.crash(random.choose(List.of(Machine.CrashKind.values())));
        scheduleRepair(machine::start);
        if (random.nextBoolean()) {
            long endMicros =
                    environment.getNowMicros() + 2 * environment.parameters().latencyMicros();
            addOutage(packet ->
                    packet.sender().equals(machine) && environment.getNowMicros() < endMicros && random.nextBoolean());
        }
    }

    /** One side of a partition, which may divide zones, loses power, and runs again before the sides meet. */
    private void startDividedOutage() {
        if (!isRunning) {
            return;
        }
        cluster.countEvent(RingEvent.DIVIDED_OUTAGE, 1);
        List<Machine> side =
                cluster.getMachines().stream().filter(_ -> random.nextBoolean()).toList();
        long outageMicros = random.nextLogUniform(SECOND_MICROS / 2, 8 * SECOND_MICROS);
        for (Machine other : side) {
            other.crash(Machine.CrashKind.POWER_LOSS);
            scheduleRepair(outageMicros + random.nextLong(SECOND_MICROS), other::start);
        }
        scheduleRepair(
                outageMicros + random.nextLong(15 * SECOND_MICROS),
                startOutage(packet -> side.contains(packet.sender()) != side.contains(packet.receiver())));
    }

    /** With a lost node or a damaged majority, the damaged replicas could be the only ones that have a write. */
    private void damageRows(Machine machine) {
        byte[] firstKey = drawRowKey();
        byte[] secondKey = drawRowKey();
        byte[] start = Keys.min(firstKey, secondKey);
        byte[] end = Keys.getSuccessor(Keys.max(firstKey, secondKey));
        if (environment.parameters().replicationFactor() > 1
                && !hasLostNode.getAsBoolean()
                && cluster.getServingProcesses().contains(machine.getProcess())
                && cluster.getMachines().stream()
                                .filter(other -> !other.equals(machine))
                                .filter(other -> other.getDataDirectory()
                                        .getDamage()
                                        .anyMatch(damage -> damage.intersects(start, end)))
                                .count()
                        < environment.parameters().replicationFactor() / 2) {
            machine.getDataDirectory().addDamage(environment.parameters().ranges(), start, end);
        }
    }

    private byte[] drawRowKey() {
        return TestRows.getKey(random.choose(environment.parameters().tokens()), random.nextInt(TestRows.ROW_COUNT));
    }

    private void skewClock(Machine machine, long maxOffsetMicros) {
        machine.setClockOffsetMicros(random.nextInt(-1, 2) * random.nextLogUniform(roundMicros, maxOffsetMicros));
    }

    private void skewMostZones() {
        int rightZone = random.nextBoolean() ? -1 : MembershipRing.getZone(random.choose(cluster.getMachines()));
        long offsetMicros = random.nextInt(-1, 2) * random.nextLogUniform(1_000_000, YEAR_MICROS);
        cluster.getMachines().stream()
                .filter(machine -> MembershipRing.getZone(machine) != rightZone)
                .forEach(machine -> machine.setClockOffsetMicros(offsetMicros));
        if (random.nextBoolean()) {
            cluster.getMachines().forEach(this::crash);
        }
    }

    private Predicate<Packet> selectShare(double maxShare) {
        double share = maxShare * random.nextDouble();
        return _ -> random.nextChance(share);
    }

    private Predicate<Packet> selectMessageType(Machine machine) {
        List<Object> types = seenSteps.stream().filter(Class.class::isInstance).toList();
        Object type = types.isEmpty() ? Object.class : random.choose(types);
        Predicate<Packet> scope = random.choose(List.of(
                _ -> true,
                packet -> packet.sender().equals(machine),
                packet -> packet.receiver().equals(machine)));
        environment.trace().log(machine, "has an outage of", type);
        return scope.and(packet -> packet.payload().getClass().equals(type));
    }

    private Predicate<Packet> selectCombinations() {
        double share = random.choose(List.of(0.1, 0.25, 0.5));
        Map<List<Object>, Boolean> selections = new HashMap<>();
        return packet -> !packet.sender().equals(packet.receiver())
                && selections.computeIfAbsent(
                        List.of(packet.payload().getClass(), packet.sender(), packet.receiver()),
                        _ -> random.nextChance(share));
    }

    /** Selects the packets that cross the boundary of a set of machines that contains {@code machine}. */
    private Predicate<Packet> selectCrossing(Machine machine, boolean isTwoWay) {
        double share = random.choose(List.of(0.0, 0.4));
        List<Machine> side = cluster.getMachines().stream()
                .filter(other -> other.equals(machine) || random.nextChance(share))
                .toList();
        boolean isOutbound = random.nextBoolean();
        environment.trace().log(machine, "is cut off with, outbound:", side, isOutbound);
        return packet -> side.contains(packet.sender()) != side.contains(packet.receiver())
                && (isTwoWay || side.contains(packet.sender()) == isOutbound);
    }

    private NetworkRule createDelay(long maxDelayMicros) {
        return (_, delivery) ->
                cluster.getNetwork().delay(random.nextLogUniform(roundMicros / 4, maxDelayMicros), delivery);
    }

    private void addOutage(Predicate<Packet> selector) {
        scheduleRepair(startOutage(selector));
    }

    /** Loses the selected packets, or holds them as TCP would, until the returned task runs. */
    private Runnable startOutage(Predicate<Packet> selector) {
        List<Runnable> deliveries = new ArrayList<>();
        boolean isHolding = random.nextChance(0.4);
        Runnable removal = installRule(selector, (_, delivery) -> {
            if (isHolding) {
                deliveries.add(delivery);
            }
        });
        return () -> {
            removal.run();
            List.copyOf(deliveries).forEach(Runnable::run);
        };
    }

    private void addRule(Predicate<Packet> selector, NetworkRule rule) {
        scheduleRepair(installRule(selector, rule));
    }

    /** Returns the task that removes the rule. */
    private Runnable installRule(Predicate<Packet> selector, NetworkRule rule) {
        NetworkRule selectiveRule = (packet, delivery) -> {
            if (selector.test(packet)) {
                rule.apply(packet, delivery);
            } else {
                delivery.run();
            }
        };
        cluster.getNetwork().addRule(selectiveRule);
        return () -> cluster.getNetwork().removeRule(selectiveRule);
    }

    private void scheduleRepair(Runnable repair) {
        long minDurationMicros = random.nextBoolean() ? roundMicros / 4 : maxDurationMicros / 8;
        scheduleRepair(random.nextLogUniform(minDurationMicros, maxDurationMicros), repair);
    }

    private void scheduleRepair(long delayMicros, Runnable repair) {
        repairs.add(repair);
        environment.queue().schedule(delayMicros, () -> runRepair(repair));
    }

    private void runRepair(Runnable repair) {
        if (repairs.remove(repair)) {
            repair.run();
        }
    }
}
