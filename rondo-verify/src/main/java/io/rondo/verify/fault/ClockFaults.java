package io.rondo.verify.fault;

import io.rondo.verify.history.Fault;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** Wrong and jumping clocks, which justify no failed request. */
public final class ClockFaults {
    private static final List<Duration> ZONE_OFFSETS =
            List.of(Duration.ofMillis(300), Duration.ofSeconds(10), Duration.ofHours(1), Duration.ofDays(365));
    private static final int MAX_INDEPENDENT_OFFSET_MILLIS = 5000;

    private static final List<Duration> RESTART_OFFSETS = List.of(Duration.ofHours(1), Duration.ofDays(365));

    /** Longer than the time for which a restart excuses failed requests. */
    private static final int HOLD_AFTER_RESTART_MILLIS = 5000;

    /** Release 0.4.0 followed two zones after 30 s. */
    private static final int LONG_HOLD_MILLIS = 35_000;

    private static final long THREE_DAYS_MILLIS = Duration.ofDays(3).toMillis();
    private static final long YEAR_MILLIS = Duration.ofDays(365).toMillis();

    private ClockFaults() {}

    /** Sets the clock of one node or one zone ahead or behind, by up to a year, and lets it jump back. */
    public static void offsetClocks(FaultInjector injector, RandomGenerator random)
            throws IOException, InterruptedException {
        LocalCluster cluster = injector.getCluster();
        long offsetMillis = chooseOffsetMillis(ZONE_OFFSETS, random);
        Set<Integer> nodes = injector.chooseNodes(1, random);
        boolean wholeZone = random.nextBoolean();
        String selector = wholeZone ? "--zone" : "--node";
        String zone = "z" + LocalCluster.getZone(nodes.iterator().next());
        Object target = wholeZone ? zone : nodes;
        injector.recordFault(
                "skew " + selector + " " + target + " by " + offsetMillis + " ms",
                Fault.Effect.NONE,
                nodes,
                () -> cluster.runCommand("skew", selector, target, "--ms=" + offsetMillis),
                () -> Thread.sleep(2L * FaultInjector.chooseHoldMillis(random)),
                // The node may have left by now, and its zone always exists.
                () -> cluster.runCommand("skew", "--zone", zone, "--ms=0"));
    }

    /** Makes the clocks of all zones jump independently, so that no two agree. */
    public static void jumpAllClocks(FaultInjector injector, RandomGenerator random)
            throws IOException, InterruptedException {
        LocalCluster cluster = injector.getCluster();
        injector.recordFault(
                "clock jumps",
                Fault.Effect.NONE,
                injector.chooseNodes(Integer.MAX_VALUE, random),
                () -> jumpZoneClock(cluster, random),
                () -> {
                    for (int count = random.nextInt(5, 15); count > 0; count--) {
                        Thread.sleep(random.nextInt(500));
                        jumpZoneClock(cluster, random);
                    }
                },
                () -> cluster.runCommand("skew", "--all", "--ms=0"));
    }

    /** Restarts a node or a zone while its clock is off by an hour or a year. */
    public static void restartWithWrongClock(FaultInjector injector, RandomGenerator random)
            throws IOException, InterruptedException {
        int zone = ProcessFaults.chooseZone(random);
        Set<Integer> nodes = injector.reserveNodes(
                random.nextBoolean() ? 1 : Integer.MAX_VALUE, node -> LocalCluster.getZone(node) == zone, random);
        restartDuringSkew(injector, nodes, chooseOffsetMillis(RESTART_OFFSETS, random), nodes);
    }

    /** Restarts every node while the clocks of one zone are off by an hour or a year. */
    public static void restartAllWithWrongZone(FaultInjector injector, RandomGenerator random)
            throws IOException, InterruptedException {
        int zone = ProcessFaults.chooseZone(random);
        Set<Integer> nodes = injector.reserveNodes(Integer.MAX_VALUE, _ -> true, random);
        Set<Integer> skewed = nodes.stream()
                .filter(node -> LocalCluster.getZone(node) == zone)
                .collect(Collectors.toSet());
        restartDuringSkew(injector, skewed, chooseOffsetMillis(RESTART_OFFSETS, random), nodes);
    }

    /** Restarts a node while the cluster's time slews toward clocks that have all jumped. */
    public static void restartDuringSlew(FaultInjector injector, RandomGenerator random)
            throws IOException, InterruptedException {
        restartDuringSkew(
                injector,
                injector.chooseNodes(Integer.MAX_VALUE, random),
                chooseOffsetMillis(List.of(Duration.ofMillis(MAX_INDEPENDENT_OFFSET_MILLIS)), random),
                injector.reserveNodes(1, _ -> true, random));
    }

    /** Sets the clocks of two or all zones a year ahead for long, then a year behind. */
    public static void offsetMostClocks(FaultInjector injector, RandomGenerator random)
            throws IOException, InterruptedException {
        LocalCluster cluster = injector.getCluster();
        Set<Integer> nodes = chooseMostZones(injector, random);
        injector.recordFault(
                "skew by a year",
                Fault.Effect.NONE,
                nodes,
                () -> cluster.runCommand("skew", "--node", nodes, "--ms=" + YEAR_MILLIS),
                () -> {
                    Thread.sleep(LONG_HOLD_MILLIS);
                    cluster.runCommand("skew", "--node", nodes, "--ms=" + -YEAR_MILLIS);
                    Thread.sleep(FaultInjector.chooseHoldMillis(random));
                },
                () -> cluster.runCommand("skew", "--all", "--ms=0"));
    }

    /** Restarts every node while the clocks of two or all zones are three days ahead, and again while they are behind. */
    public static void restartAllWithMostClocksWrong(FaultInjector injector, RandomGenerator random)
            throws IOException, InterruptedException {
        for (long offsetMillis : List.of(THREE_DAYS_MILLIS, -THREE_DAYS_MILLIS)) {
            restartDuringSkew(
                    injector,
                    chooseMostZones(injector, random),
                    offsetMillis,
                    injector.reserveNodes(Integer.MAX_VALUE, _ -> true, random));
        }
    }

    /** Restarts only two zones after a full stop. The clocks of zone 1 are three days ahead, and a second apart. */
    public static void restartTwoZonesWithDividedZone(FaultInjector injector, RandomGenerator random)
            throws IOException, InterruptedException {
        LocalCluster cluster = injector.getCluster();
        Set<Integer> absent = injector.reserveNodes(Integer.MAX_VALUE, node -> LocalCluster.getZone(node) == 3, random);
        injector.recordFault(
                "kill, and skew zone 1",
                Fault.Effect.DOWN,
                absent,
                () -> cluster.runCommand("kill", "--node", absent),
                () -> {
                    cluster.runCommand("skew", "--zone", "z1", "--ms=" + THREE_DAYS_MILLIS);
                    restartDuringSkew(
                            injector,
                            Set.of(1),
                            THREE_DAYS_MILLIS + 1000,
                            injector.reserveNodes(Integer.MAX_VALUE, _ -> true, random));
                    cluster.runCommand("skew", "--all", "--ms=0");
                },
                () -> cluster.runCommand("restart", "--node", absent));
        injector.releaseNodes(absent);
    }

    private static Set<Integer> chooseMostZones(FaultInjector injector, RandomGenerator random) {
        int rightZone = random.nextBoolean() ? 0 : ProcessFaults.chooseZone(random);
        return injector.getCluster().getMembers().keySet().stream()
                .filter(node -> LocalCluster.getZone(node) != rightZone)
                .collect(Collectors.toSet());
    }

    private static void restartDuringSkew(
            FaultInjector injector, Set<Integer> skewed, long offsetMillis, Set<Integer> restarted)
            throws IOException, InterruptedException {
        LocalCluster cluster = injector.getCluster();
        injector.recordFault(
                "skew by " + offsetMillis + " ms",
                Fault.Effect.NONE,
                skewed,
                () -> cluster.runCommand("skew", "--node", skewed, "--ms=" + offsetMillis),
                () -> {
                    ProcessFaults.killNodes(injector, restarted, 0);
                    Thread.sleep(HOLD_AFTER_RESTART_MILLIS);
                },
                () -> cluster.runCommand("skew", "--node", skewed, "--ms=0"));
    }

    private static long chooseOffsetMillis(List<Duration> offsets, RandomGenerator random) {
        return offsets.get(random.nextInt(offsets.size())).toMillis() * (random.nextBoolean() ? 1 : -1);
    }

    private static void jumpZoneClock(LocalCluster cluster, RandomGenerator random) throws IOException {
        int offsetMillis = random.nextInt(-MAX_INDEPENDENT_OFFSET_MILLIS, MAX_INDEPENDENT_OFFSET_MILLIS);
        cluster.runCommand("skew", "--zone", "z" + ProcessFaults.chooseZone(random), "--ms=" + offsetMillis);
    }
}
