package io.rondo.simulator.scenario;

import static io.rondo.simulator.scenario.Packets.decisions;
import static io.rondo.simulator.scenario.Packets.involving;
import static io.rondo.simulator.scenario.Packets.ofType;
import static io.rondo.simulator.scenario.Packets.sentBy;
import static io.rondo.simulator.scenario.Packets.sentTo;
import static io.rondo.simulator.scenario.Scenario.MILLISECOND;
import static io.rondo.simulator.scenario.Scenario.SECOND;
import static io.rondo.simulator.scenario.Scenario.TOKEN_A;
import static io.rondo.simulator.scenario.Scenario.TOKEN_A2;
import static io.rondo.simulator.scenario.Scenario.TOKEN_B;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.rondo.membership.state.Move;
import io.rondo.protocol.message.Barrier;
import io.rondo.protocol.message.CatchUpChunk;
import io.rondo.protocol.message.Fetch;
import io.rondo.protocol.message.Invalidate;
import io.rondo.protocol.message.NoOutcome;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.protocol.ring.Placement;
import io.rondo.protocol.ring.RangeStatus;
import io.rondo.simulator.cluster.Packet;
import io.rondo.simulator.workload.Operation;
import io.rondo.simulator.workload.TestRows;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Range 0 is on the nodes 1, 2 and 3, and loses the first two for good. Range 1 keeps its majority. */
class LossScenarioTest {
    private static final NodeSet REPLICAS_OF_A = NodeSet.of(1, 2, 3);
    private static final int[] REMAINING_NODE_IDS = {3, 4, 5, 6};
    private static final List<NodeSet> REPLICAS_OF_B =
            List.of(NodeSet.of(4, 5, 6), NodeSet.of(3, 4, 5), NodeSet.of(2, 4, 5), NodeSet.of(2, 3, 4));

    private final Scenario scenario = new Scenario(6, REPLICAS_OF_A, NodeSet.of(4, 5, 6));

    @Test
    void survivorKeepsWhatItAppliedAndDropsTheRest() {
        Operation retained = scenario.awaitSuccess(scenario.append(1, TOKEN_A));
        scenario.runFor(SECOND);
        Interception partition = scenario.block(involving(3));
        scenario.awaitSuccess(scenario.append(1, TOKEN_A));
        scenario.runFor(MILLISECOND);
        scenario.block(ofType(Fetch.class));
        partition.remove();
        scenario.awaitSuccess(scenario.append(1, TOKEN_A));
        scenario.runFor(MILLISECOND);
        scenario.loseNodes(1, 2);
        scenario.runFor(5 * SECOND);
        assertThat(getStatus(3).pendingCount()).isEqualTo(1);

        scenario.forceRange(3, REMAINING_NODE_IDS);
        assertThat(scenario.readVersion(4, TOKEN_A)).isEqualTo(retained.getId());
        assertThat(getStatus(3).pendingCount()).isZero();
        scenario.restart(3);
        assertThat(scenario.readVersion(4, TOKEN_A)).isEqualTo(retained.getId());
        restoreReplication(scenario);
        assertThat(scenario.readVersion(5, TOKEN_A)).isEqualTo(retained.getId());
        scenario.finishAfterLoss();
    }

    @Test
    void rangeWithoutSurvivorContinuesEmptyAndReleasesItsTransactions() {
        scenario.awaitSuccess(scenario.append(1, TOKEN_A));
        Operation retained = scenario.awaitSuccess(scenario.append(4, TOKEN_B));
        scenario.runFor(SECOND);
        scenario.block(decisions().and(sentBy(1)));
        scenario.awaitSuccess(scenario.append(1, TOKEN_A, TOKEN_B));
        scenario.loseNodes(1, 2, 3);
        scenario.runFor(5 * SECOND);

        scenario.forceRange(4, 4, 5, 6);
        assertThat(scenario.readVersion(5, TOKEN_A)).isEqualTo(TestRows.NO_WRITER);
        assertThat(scenario.readVersion(5, TOKEN_B)).isEqualTo(retained.getId());
        Operation write = scenario.awaitSuccess(scenario.append(5, TOKEN_A, TOKEN_B));
        scenario.restart(4);
        scenario.moveRange(NodeSet.of(4, 5), 4, 5, 6);
        scenario.moveRange(NodeSet.of(4, 5, 6), 4, 5, 6);
        assertThat(scenario.readVersion(6, TOKEN_A)).isEqualTo(write.getId());
        scenario.finishAfterLoss();
    }

    @Test
    void survivorThatTheWatermarkHasPassedServesItsOldRows() {
        Operation retained = scenario.awaitSuccess(scenario.append(1, TOKEN_A));
        scenario.runFor(SECOND);
        Interception partition = scenario.block(involving(3));
        scenario.awaitSuccess(scenario.append(1, TOKEN_A));
        scenario.runFor(2 * SECOND);
        scenario.block(ofType(CatchUpChunk.class));
        partition.remove();
        scenario.runUntil(() -> !getStatus(3).isCurrent());
        scenario.loseNodes(1, 2);
        scenario.runFor(5 * SECOND);

        scenario.forceRange(3, REMAINING_NODE_IDS);
        assertThat(scenario.readVersion(3, TOKEN_A)).isEqualTo(retained.getId());
        scenario.finishAfterLoss();
    }

    @Test
    void transactionWhoseOutcomeIsLostOnlyRecordsThatOnItsOtherRange() {
        Operation retained = scenario.awaitSuccess(scenario.append(4, TOKEN_B));
        scenario.runFor(SECOND);
        scenario.block(decisions().and(sentBy(1)));
        Operation dropped = scenario.awaitSuccess(scenario.append(1, TOKEN_A, TOKEN_B));
        scenario.loseNodes(1, 2);
        scenario.runFor(5 * SECOND);
        assertThat(scenario.awaitAnswer(scenario.read(4, TOKEN_B))).isInstanceOf(Operation.Answer.Failed.class);

        scenario.forceRange(3, REMAINING_NODE_IDS);
        assertThat(scenario.readVersion(4, TOKEN_B)).isEqualTo(retained.getId());
        assertThat(scenario.readWriter(4, TOKEN_B, TestRows.LOSS_ROW)).isEqualTo(dropped.getId());
        assertThat(scenario.readVersion(4, TOKEN_A)).isEqualTo(TestRows.NO_WRITER);
        scenario.finishAfterLoss();
    }

    @Test
    void outcomeAtOneReplicaOfOtherRangeIsNotDropped() {
        scenario.block(decisions().and(sentBy(1)).and(sentTo(3, 4, 5)));
        Operation write = scenario.awaitSuccess(scenario.append(1, TOKEN_A, TOKEN_B));
        scenario.runFor(MILLISECOND);
        Interception partition = scenario.block(involving(6));
        scenario.loseNodes(1, 2);
        scenario.runFor(5 * SECOND);

        scenario.forceRange(3, REMAINING_NODE_IDS);
        scenario.runFor(5 * SECOND);
        partition.remove();
        assertThat(scenario.readVersion(4, TOKEN_B)).isEqualTo(write.getId());
        scenario.finishAfterLoss();
    }

    @Test
    void dropThatWaitsForAnotherDeadReplicaEndsOnceThatIsDeclaredLost() {
        scenario.block(decisions().and(sentBy(1)));
        scenario.awaitSuccess(scenario.append(1, TOKEN_A, TOKEN_B));
        scenario.loseNodes(1, 2);
        scenario.runFor(5 * SECOND);
        scenario.forceRange(3);
        scenario.loseNodes(6);
        scenario.deliverTopology(3, 4, 5);
        scenario.runFor(5 * SECOND);
        assertThat(scenario.awaitAnswer(scenario.read(4, TOKEN_B))).isInstanceOf(Operation.Answer.Failed.class);

        scenario.publishLoss(new BitSet(), 3, 3, 4, 5);
        assertThat(scenario.readVersion(4, TOKEN_B)).isEqualTo(TestRows.NO_WRITER);
    }

    @Test
    void requestOfHealthyRangeIsNotDroppedWithOthersOnItsToken() {
        scenario.block(decisions().and(sentBy(1)));
        // These commands wait for the same token, and are batched.
        for (int index = 0; index < 8; index++) {
            scenario.append(1, TOKEN_B, TOKEN_A);
        }
        Operation write = scenario.awaitSuccess(scenario.append(1, TOKEN_B, TOKEN_B + 1));
        scenario.loseNodes(1, 2);
        scenario.runFor(5 * SECOND);
        scenario.forceRange(3, REMAINING_NODE_IDS);

        assertThat(scenario.readVersion(4, TOKEN_B)).isEqualTo(write.getId());
    }

    @Test
    void invalidationThatHasNotReachedTheHealthyRangeWritesNothing() {
        invalidateOnRangeA(scenario);
        forceRangeA(scenario);

        scenario.healNetwork();
        assertThat(scenario.readVersion(4, TOKEN_B)).isEqualTo(TestRows.NO_WRITER);
        scenario.finishAfterLoss();
    }

    @Test
    void invalidationThatOneReplicaOfTheHealthyRangeKnowsStaysFinal() {
        Interception invalidation = invalidateOnRangeA(scenario);
        scenario.block(sentBy(6));
        invalidation.release();
        forceRangeA(scenario);

        scenario.healNetwork();
        scenario.runFor(5 * SECOND);
        assertThat(scenario.readWriter(4, TOKEN_B, TestRows.LOSS_ROW)).isEqualTo(TestRows.NO_WRITER);
        scenario.finishAfterLoss();
    }

    @Test
    void invalidationThatArrivesAfterTheRecoveryIsIgnored() {
        Interception invalidation = invalidateOnRangeA(scenario);
        scenario.block(ofType(NoOutcome.class));
        forceRangeA(scenario);

        invalidation.release();
        scenario.runFor(SECOND);

        scenario.healNetwork();
        assertThat(scenario.readVersion(6, TOKEN_B)).isEqualTo(TestRows.NO_WRITER);
        scenario.finishAfterLoss();
    }

    @Test
    void invalidationThatASuccessorHasReliedOnStaysFinal() {
        Scenario run = new Scenario(6, REPLICAS_OF_A, NodeSet.of(2, 4, 5));
        // A barrier would make the replicas refuse the successor.
        run.block(ofType(Barrier.class));
        invalidateOnRangeA(run);
        run.healNetwork();
        run.block(ofType(Barrier.class));
        Interception partition =
                run.block(involving(3).or(sentBy(1)).or(sentBy(2).and(ofType(Invalidate.class))));
        run.runFor(SECOND / 2);
        Operation successor = run.awaitSuccess(run.append(2, TOKEN_B));
        run.runFor(MILLISECOND);
        forceRangeA(run);

        partition.remove();
        assertThat(run.readVersion(4, TOKEN_B)).isEqualTo(successor.getId());
        assertThat(run.readWriter(4, TOKEN_B, TestRows.LOSS_ROW)).isEqualTo(TestRows.NO_WRITER);
    }

    /** The nodes 4 to 6 vote for a transaction on both ranges, and miss its invalidation. Returns its copies for node 6. */
    private static Interception invalidateOnRangeA(Scenario run) {
        Interception replies = run.block(sentBy(4, 5, 6).and(sentTo(1, 2, 3)));
        Operation write = run.append(3, TOKEN_A, TOKEN_B);
        run.runUntil(replies::hasPackets);
        run.runFor(MILLISECOND);
        Predicate<Packet> isInvalidation =
                ofType(Invalidate.class).and(sentBy(1, 2, 3)).and(sentTo(6));
        run.block(sentBy(1, 2, 3).and(sentTo(4, 5, 6)).and(isInvalidation.negate()));
        Interception invalidation = run.block(isInvalidation);
        assertThat(run.awaitAnswer(write)).isInstanceOf(Operation.Answer.Failed.class);
        return invalidation;
    }

    private static void forceRangeA(Scenario run) {
        run.loseNodes(1, 2);
        run.runFor(5 * SECOND);
        run.forceRange(3, REMAINING_NODE_IDS);
        run.runFor(10 * SECOND);
    }

    @Test
    void cleanupThatEndsWithoutItsOldMajorityKeepsEveryWrite() {
        for (int seed = 0; seed < Integer.getInteger("rondo.lossSeeds", 60); seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            assertThatCode(() -> runLossDuringCleanup(random))
                    .as("seed %d", seed)
                    .doesNotThrowAnyException();
        }
    }

    /** No data range is forced, so the checks of every acknowledged write stay on. */
    private static void runLossDuringCleanup(SplittableRandom random) {
        NodeSet target = NodeSet.of(2, 3, 4);
        int[] nodeIds = {1, 2, 3, 4, 5, 6};
        Scenario run = new Scenario(6, REPLICAS_OF_A, NodeSet.of(4, 5, 6));
        for (Placement.Phase phase : List.of(Placement.Phase.LEARNING, Placement.Phase.JOINT)) {
            run.publish(phase, target, nodeIds);
            run.awaitPhase(2, 3, 4);
        }
        for (int count = random.nextInt(1, 8); count > 0; count--) {
            run.block(sentBy(random.nextInt(1, 3)).and(sentTo(random.nextInt(3, 7))));
            submitLoad(run, random, 1, random.nextInt(8));
        }
        run.publish(
                Placement.Phase.CLEANUP,
                target,
                Arrays.stream(nodeIds).filter(_ -> random.nextBoolean()).toArray());
        submitLoad(run, random, 1, random.nextInt(8));
        run.loseNodes(1, 2);
        submitLoad(run, random, 3, 5);
        run.runFor(5 * SECOND);

        run.publish(Placement.Phase.STABLE, target);
        run.forceMetadataRange(3);
        for (int nodeId : REMAINING_NODE_IDS) {
            run.deliverTopology(nodeId);
            submitLoad(run, random, 3, 3);
        }
        // The next move waits until the replicas, but not the learner, have drained the joint epoch.
        NodeSet goal = NodeSet.of(3, 4, 5);
        run.publish(Placement.Phase.LEARNING, goal, REMAINING_NODE_IDS);
        run.awaitPhase(3, 4);
        run.runUntil(() -> run.getEngine(5).getRangeStatuses().stream().allMatch(RangeStatus::hasRows));
        run.publish(Placement.Phase.JOINT, goal, REMAINING_NODE_IDS);
        run.awaitPhase(3, 4, 5);
        run.publish(Placement.Phase.CLEANUP, goal, REMAINING_NODE_IDS);
        run.finish();
    }

    @Test
    void learnerThatSkipsTheForcedEpochDiscardsItsNewerCopy() {
        scenario.block(involving(3).and(involving(1).or(involving(2))));
        scenario.awaitSuccess(scenario.append(1, TOKEN_A));
        scenario.runFor(2 * SECOND);
        scenario.block(involving(3).and(involving(4)));
        scenario.publish(Placement.Phase.LEARNING, NodeSet.of(2, 3, 4), 1, 2, 4);
        scenario.awaitPhase(4);
        scenario.loseNodes(1, 2);
        scenario.crash(4);
        scenario.healNetwork();

        scenario.forceRange(3, 3);
        scenario.publish(Placement.Phase.LEARNING, NodeSet.of(3, 4), 3, 4);
        Interception chunks = scenario.block(ofType(CatchUpChunk.class));
        scenario.restart(4);
        assertThat(getStatus(4).hasRows()).isFalse();
        chunks.remove();
        scenario.awaitPhase(4);
        restoreReplication(scenario);
        assertThat(scenario.readVersion(4, TOKEN_A)).isEqualTo(TestRows.NO_WRITER);
        scenario.finishAfterLoss();
    }

    /** With a ratio of 1, every multi-token transaction has an anchor, in the lost range or in the other. */
    @ParameterizedTest
    @ValueSource(ints = {1, 8})
    void randomLoadAndFaultsEndWithEqualReplicasThatServe(int anchorUseRatio) {
        for (int seed = 0; seed < Integer.getInteger("rondo.lossSeeds", 60); seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            assertThatCode(() -> runRandomLoss(random, anchorUseRatio))
                    .as("seed %d", seed)
                    .doesNotThrowAnyException();
        }
    }

    private static void runRandomLoss(SplittableRandom random, int anchorUseRatio) {
        NodeSet replicasOfB = REPLICAS_OF_B.get(random.nextInt(REPLICAS_OF_B.size()));
        Scenario run = new Scenario(6, REPLICAS_OF_A, replicasOfB, Scenario.createAnchorSettings(anchorUseRatio));
        submitLoad(run, random, 1, 20);
        // The connections of the lost nodes end at different times.
        for (int count = random.nextInt(8); count > 0; count--) {
            run.block(sentBy(random.nextInt(1, 3)).and(sentTo(random.nextInt(3, 7))));
            submitLoad(run, random, 1, random.nextInt(5));
            run.runFor(random.nextInt(8) == 0 ? random.nextLong(SECOND) : 0);
        }
        run.loseNodes(1, 2);
        submitLoad(run, random, 3, 5);
        if (random.nextBoolean()) {
            run.restart(random.nextInt(3, 7));
        }
        run.runFor(5 * SECOND);
        submitLoad(run, random, 3, 5);

        run.forceRange(3);
        for (int count = 0; count < 6; count++) {
            run.deliverTopology(random.nextInt(3, 7));
            submitLoad(run, random, 3, 3);
            run.runFor(random.nextLong(50 * MILLISECOND));
            if (random.nextInt(6) == 0) {
                run.restart(random.nextInt(3, 7));
            }
        }
        run.deliverTopology(REMAINING_NODE_IDS);
        submitLoad(run, random, 3, 5);
        restoreReplication(run);
        if (replicasOfB.contains(2)) {
            run.moveRange(1, new Move(6, 2).applyTo(replicasOfB), REMAINING_NODE_IDS);
        }
        run.finishAfterLoss();
    }

    private static void submitLoad(Scenario run, SplittableRandom random, int firstNodeId, int requestCount) {
        long[][] choices = {{TOKEN_A}, {TOKEN_B}, {TOKEN_A, TOKEN_B}, {TOKEN_B, TOKEN_A2}, {TOKEN_A, TOKEN_A2}};
        for (int index = 0; index < requestCount; index++) {
            run.append(random.nextInt(firstNodeId, 7), choices[random.nextInt(choices.length)]);
            run.runFor(random.nextLong(MILLISECOND));
        }
    }

    private static void restoreReplication(Scenario run) {
        run.moveRange(NodeSet.of(3, 4), REMAINING_NODE_IDS);
        run.moveRange(NodeSet.of(3, 4, 5), REMAINING_NODE_IDS);
    }

    private RangeStatus getStatus(int nodeId) {
        return scenario.getEngine(nodeId).getRangeStatuses().stream()
                .filter(status -> status.range() == 0)
                .findFirst()
                .orElseThrow();
    }
}
