package io.rondo.membership;

import static io.rondo.membership.fake.FakeCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.membership.fake.FakeCluster;
import io.rondo.membership.fake.FakeNode;
import io.rondo.membership.runtime.ClusterClock;
import io.rondo.membership.state.ClusterParameters;
import io.rondo.protocol.ring.Placement;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Outages and partitions that interrupt ballots, which are rare in the simulator's short runs. */
class RandomOutageTest {
    private static final int FAULT_COUNT = 60;
    private static final long STEP_MICROS = 20_000;
    private static final long TOLERANCE_MICROS = 500_000;
    private static final int SLEW_DIVISOR = 1000;

    private FakeCluster cluster;
    private long minSettledOriginMicros = Long.MAX_VALUE;

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("rondo.seeds", 20));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void noUsableTimeIsAheadOfOneThatMayHaveStartedATtl(long seed) {
        cluster = new FakeCluster(seed);
        cluster.addNodes(cluster.random.nextInt(3, 10), cluster.random.nextInt(1, 5));
        cluster.initializeAndWait(
                new ClusterParameters(cluster.random.nextInt(4) > 0 ? 3 : cluster.random.nextInt(1, 6), 16));
        cluster.maxDelayMicros = cluster.random.nextBoolean() ? 1500 : 100_000;
        for (int index = 0; index < FAULT_COUNT; index++) {
            injectFault();
            runUntilBallot(cluster.random.nextLong(cluster.random.nextBoolean() ? SECOND / 2 : 15 * SECOND));
            runAndCheck(cluster.random.nextLong(SECOND / 2));
        }

        cluster.isLinkCut = (_, _) -> false;
        startStoppedNodes(cluster.nodes);
        runAndCheck(20 * SECOND);

        assertThat(cluster.nodes)
                .map(node -> node.membership.getClock())
                .allMatch(clock -> clock.isConfirmed() && clock.isSettled());
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void runningMinorityThatReturnsDuringBallotSplitsNoTime(long seed) {
        cluster = new FakeCluster(seed);
        cluster.addNodes(5, 3);
        cluster.initializeAndWait(new ClusterParameters(5, 16));
        cluster.maxDelayMicros = 100_000;
        List<FakeNode> rebootedNodes = cluster.nodes.subList(0, 3);
        for (int round = 0; round < 20; round++) {
            cluster.isolatedNodes.addAll(rebootedNodes);
            rebootedNodes.forEach(FakeNode::losePower);
            runAndCheck(2 * SECOND);
            startStoppedNodes(rebootedNodes);
            runAndCheck(8 * SECOND + cluster.random.nextLong(SECOND / 2));
            cluster.isolatedNodes.clear();
            runAndCheck(5 * SECOND);
        }
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void everyReplicaOfARunningMajorityGetsAUsableTime(long seed) {
        cluster = new FakeCluster(seed);
        cluster.addNodes(cluster.random.nextInt(5, 10), cluster.random.nextInt(1, 5));
        cluster.initializeAndWait(new ClusterParameters(3, 16));
        cluster.events.runFor(3 * SECOND);
        List<Placement> placements =
                cluster.getNode(1).membership.getState().topology().placements();

        for (int round = 0; round < 5; round++) {
            for (int index = 0; index < 6; index++) {
                injectFault();
                runAndCheck(cluster.random.nextLong(15 * SECOND));
            }
            cluster.isLinkCut = (_, _) -> false;
            runAndCheck(20 * SECOND);

            for (Placement placement : placements) {
                List<FakeNode> replicas = placement.source().stream()
                        .mapToObj(cluster::getNode)
                        .filter(FakeNode::isRunning)
                        .toList();
                if (2 * replicas.size() > placement.source().size()) {
                    assertThat(replicas)
                            .as("replicas of %s in round %d", placement, round)
                            .allMatch(node -> node.membership.getClock().isConfirmed());
                }
            }
        }
    }

    private void injectFault() {
        List<FakeNode> nodes = selectNodes();
        switch (cluster.random.nextInt(8)) {
            case 0, 1 -> nodes.forEach(FakeNode::losePower);
            case 2 -> nodes.forEach(FakeNode::kill);
            case 3 -> cluster.isLinkCut = (sender, receiver) -> nodes.contains(sender) != nodes.contains(receiver);
            case 4 -> {
                List<FakeNode> others = selectNodes();
                cluster.isLinkCut = (sender, receiver) -> !nodes.contains(sender) && others.contains(receiver);
            }
            default -> startStoppedNodes(nodes);
        }
    }

    private List<FakeNode> selectNodes() {
        double share = cluster.random.nextDouble(0.3, 1.1);
        return cluster.nodes.stream()
                .filter(_ -> cluster.random.nextDouble() < share)
                .toList();
    }

    private static void startStoppedNodes(List<FakeNode> nodes) {
        nodes.stream().filter(node -> !node.isRunning()).forEach(FakeNode::start);
    }

    /** Returns early when a further node uses an unsettled time, because a ballot can then finish. */
    private void runUntilBallot(long timeoutMicros) {
        long initialCount = countUnsettledNodes();
        for (long elapsedMicros = 0;
                elapsedMicros < timeoutMicros && countUnsettledNodes() <= initialCount;
                elapsedMicros += STEP_MICROS) {
            runAndCheck(STEP_MICROS);
        }
    }

    private long countUnsettledNodes() {
        return cluster.getRunningNodes().stream()
                .map(node -> node.membership.getClock())
                .filter(clock -> clock.isConfirmed() && !clock.isSettled())
                .count();
    }

    private void runAndCheck(long durationMicros) {
        for (long elapsedMicros = 0; elapsedMicros < durationMicros; elapsedMicros += STEP_MICROS) {
            cluster.events.runFor(STEP_MICROS);
            cluster.getRunningNodes().forEach(this::checkClock);
        }
    }

    private void checkClock(FakeNode node) {
        ClusterClock clock = node.membership.getClock();
        if (!clock.isConfirmed()) {
            return;
        }
        long nowMicros = cluster.events.getNowMicros();
        long originMicros = clock.getClusterMicros() - cluster.getTrueMicros() - nowMicros / SLEW_DIVISOR;
        if (originMicros - TOLERANCE_MICROS > minSettledOriginMicros) {
            throw new AssertionError("at %d us, %s is %d us ahead of a settled time"
                    .formatted(nowMicros, node.getAddress(), originMicros - minSettledOriginMicros));
        }
        if (clock.isSettled()) {
            minSettledOriginMicros = Math.min(minSettledOriginMicros, originMicros);
        }
    }
}
