package io.rondo.membership;

import static io.rondo.membership.fake.FakeCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.membership.clock.StepMode;
import io.rondo.membership.fake.FakeCluster;
import io.rondo.membership.fake.FakeNode;
import io.rondo.membership.runtime.ClusterClock;
import io.rondo.membership.runtime.Files;
import io.rondo.membership.state.AdminResult;
import io.rondo.membership.state.ClusterParameters;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Once {@code admin step-clock} has succeeded, no node starts a TTL at the old time. */
class ClockStepTest {
    private static final long STEP_MICROS = 3600 * SECOND;

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 9, 60})
    void everyNodeHasTheNewTimeWhenTheStepSucceeds(int nodeCount) {
        FakeCluster cluster = FakeCluster.start(nodeCount);
        long startMicros = cluster.events.getNowMicros();

        assertThat(stepClock(cluster, StepMode.APPLY).isAccepted()).isTrue();

        assertThat(cluster.events.getNowMicros() - startMicros).isLessThan(SECOND / 2);
        assertThat(cluster.nodes).allMatch(ClockStepTest::canStartTtl);
        assertNoTtlStartsAtOldTime(cluster, SECOND);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 9})
    void stepSurvivesThePermanentLossOfItsNodeWhileAnotherWasCutOff(int nodeCount) {
        FakeCluster cluster = FakeCluster.start(nodeCount);
        cluster.isolatedNodes.add(cluster.getNode(3));

        assertThat(stepClock(cluster, StepMode.APPLY).isAccepted()).isTrue();
        cluster.getNode(1).losePower();

        assertNoTtlStartsAtOldTime(cluster, 3 * SECOND);
        cluster.isolatedNodes.clear();
        assertNoTtlStartsAtOldTime(cluster, 5 * SECOND);
        assertThat(cluster.getRunningNodes()).allMatch(ClockStepTest::canStartTtl);
    }

    @ParameterizedTest
    @EnumSource(StepMode.class)
    void isolatedNodeChangesNothing(StepMode mode) {
        FakeCluster cluster = FakeCluster.start(3);
        cluster.isolatedNodes.add(cluster.getNode(1));

        AdminResult result = stepClock(cluster, mode);
        cluster.isolatedNodes.clear();
        cluster.events.runFor(10 * SECOND);

        assertThat(result.isAccepted()).isFalse();
        assertThat(result.message()).containsIgnoringCase("nothing was changed");
        assertThat(cluster.nodes)
                .allMatch(node -> canStartTtl(node) && Math.abs(getLeadMicros(cluster, node)) < SECOND / 10);
    }

    @Test
    void timeOfRelease04IsSteppedOnlyOnceItIsSettled() {
        FakeCluster cluster = FakeCluster.start(12);
        for (FakeNode node : cluster.nodes) {
            node.kill();
            new Files(node).write("clock", buffer -> buffer.writeLong(cluster.getTrueMicros()));
        }
        cluster.events.runFor(1000 * SECOND);
        cluster.nodes.forEach(FakeNode::start);
        cluster.events.runFor(25 * SECOND);
        assertThat(stepClock(cluster, StepMode.APPLY).message()).contains("no settled cluster time");

        cluster.events.runFor(600 * SECOND);

        assertThat(stepClock(cluster, StepMode.APPLY).isAccepted()).isTrue();
        assertNoTtlStartsAtOldTime(cluster, 15 * SECOND);
    }

    @Test
    void rangeWithoutMajorityPreventsTheStep() {
        FakeCluster cluster = FakeCluster.start(12);
        cluster.nodes.subList(6, 12).forEach(FakeNode::losePower);

        assertThat(stepClock(cluster, StepMode.APPLY).message()).contains("nothing was changed");

        endFaults(cluster);
        cluster.events.runFor(60 * SECOND);
        assertThat(cluster.nodes).allMatch(node -> canStartTtl(node) && getLeadMicros(cluster, node) < SECOND);
    }

    @ParameterizedTest
    @MethodSource("io.rondo.membership.RandomOutageTest#listSeeds")
    void stepThatSucceedsAmidFaultsIsFinal(long seed) {
        FakeCluster cluster = new FakeCluster(seed);
        cluster.addNodes(cluster.random.nextInt(3, 10), cluster.random.nextInt(1, 5));
        cluster.initializeAndWait(new ClusterParameters(3, 16));
        cluster.maxDelayMicros = cluster.random.nextBoolean() ? 1500 : 100_000;
        List<AdminResult> results = new ArrayList<>();

        for (int attempt = 0; results.stream().noneMatch(AdminResult::isAccepted); attempt++) {
            assertThat(attempt).isLessThan(200);
            FakeNode node = selectNode(cluster);
            node.run(() -> requestStep(cluster, node.membership, StepMode.APPLY, results::add));
            cluster.events.runFor(cluster.random.nextLong(SECOND / 4));
            injectFault(cluster);
            long endMicros = cluster.events.getNowMicros() + cluster.random.nextLong(10 * SECOND);
            cluster.waitUntil(
                    11 * SECOND,
                    () -> cluster.events.getNowMicros() >= endMicros
                            || results.stream().anyMatch(AdminResult::isAccepted));
        }

        for (int index = 0; index < 10; index++) {
            injectFault(cluster);
            assertNoTtlStartsAtOldTime(cluster, cluster.random.nextLong(5 * SECOND));
        }
        endFaults(cluster);
        assertNoTtlStartsAtOldTime(cluster, 20 * SECOND);
        assertThat(cluster.nodes).allMatch(ClockStepTest::canStartTtl);
    }

    private static void injectFault(FakeCluster cluster) {
        List<FakeNode> nodes = List.of(selectNode(cluster), selectNode(cluster));
        switch (cluster.random.nextInt(6)) {
            case 0 -> nodes.forEach(FakeNode::losePower);
            case 1 -> nodes.forEach(FakeNode::kill);
            case 2 -> nodes.forEach(FakeNode::start);
            case 3 -> cluster.isolatedNodes.addAll(nodes);
            default -> endFaults(cluster);
        }
    }

    private static void endFaults(FakeCluster cluster) {
        cluster.isolatedNodes.clear();
        cluster.nodes.stream().filter(node -> !node.isRunning()).forEach(FakeNode::start);
    }

    private static FakeNode selectNode(FakeCluster cluster) {
        return cluster.nodes.get(cluster.random.nextInt(cluster.nodes.size()));
    }

    private static AdminResult stepClock(FakeCluster cluster, StepMode mode) {
        return cluster.request(
                cluster.getNode(1), (membership, callback) -> requestStep(cluster, membership, mode, callback));
    }

    private static void requestStep(
            FakeCluster cluster, Membership membership, StepMode mode, Consumer<AdminResult> callback) {
        membership.stepClock(OptionalLong.of(cluster.getTrueMicros() + STEP_MICROS), mode, callback);
    }

    /** Reboots need not count, so the bound is half of the step. */
    private static void assertNoTtlStartsAtOldTime(FakeCluster cluster, long durationMicros) {
        for (long elapsedMicros = 0; elapsedMicros < durationMicros; elapsedMicros += SECOND / 100) {
            assertThat(cluster.getRunningNodes())
                    .noneMatch(node -> canStartTtl(node) && getLeadMicros(cluster, node) < STEP_MICROS / 2);
            cluster.events.runFor(SECOND / 100);
        }
    }

    private static boolean canStartTtl(FakeNode node) {
        ClusterClock clock = node.membership.getClock();
        return clock.isConfirmed() && clock.mayStartTtl();
    }

    private static long getLeadMicros(FakeCluster cluster, FakeNode node) {
        return node.membership.getClock().getClusterMicros() - cluster.getTrueMicros();
    }
}
