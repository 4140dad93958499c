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

import io.rondo.protocol.message.Invalidate;
import io.rondo.protocol.message.Message;
import io.rondo.protocol.message.Outcome;
import io.rondo.protocol.message.PreAccept;
import io.rondo.protocol.message.Rows;
import io.rondo.protocol.message.Vote;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.protocol.txn.Definition;
import io.rondo.protocol.txn.TxnId;
import io.rondo.simulator.workload.Operation;
import io.rondo.simulator.workload.TestRows;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Batches whose commands need different replica sets. The healthy commands need only range 1, which never loses its majority. */
class MixedBatchScenarioTest {
    private static final long TOKEN_B2 = TOKEN_B + 1;
    private static final long BACKLOG_MICROS = 150 * MILLISECOND;
    private static final int NO_ANCHOR_RATIO = Integer.MAX_VALUE;
    private static final int[] REMAINING_NODE_IDS = {3, 4, 5, 6};

    private final Scenario scenario = createScenario(NO_ANCHOR_RATIO);
    private final Interception proposals = scenario.observe(ofType(PreAccept.class));

    @Test
    void connectedCommandsOfABacklogShareOneBatch() {
        scenario.awaitSuccess(submitBehindFirstBatch(BACKLOG_MICROS));

        assertThat(listMixedBatches()).hasSize(1);
        scenario.finish();
    }

    /** There are more groups of tokens than queues. */
    @Test
    void unconnectedCommandsOfABacklogAreNotMixed() {
        Interception votes = scenario.block(ofType(Vote.class));
        List<Operation> writes = new ArrayList<>();
        for (int index = 0; index < 400; index++) {
            int groupIndex = index % 20;
            long firstToken = (groupIndex < 10 ? TOKEN_A : TOKEN_B) + 2L * groupIndex;
            writes.add(scenario.append(1, firstToken, firstToken + 1));
            scenario.runFor(MILLISECOND / 2);
        }
        votes.release();
        writes.forEach(scenario::awaitSuccess);

        assertThat(listMixedBatches()).isEmpty();
        scenario.finish();
    }

    @Test
    void resultsWaitUntilTheOutcomeIsStored() {
        Interception outcomes = blockOutcomeOfMixedBatch();
        Operation healthyWrite = submitBehindFirstBatch(BACKLOG_MICROS);
        scenario.runUntil(outcomes::hasPackets);
        scenario.runFor(5 * MILLISECOND);
        assertThat(healthyWrite.isAnswered()).isFalse();

        outcomes.remove();
        scenario.runFor(20 * MILLISECOND);
        assertThat(healthyWrite.isSuccessful()).isTrue();
        scenario.finish();
    }

    @Test
    void lossDropsOnlyTheCommandsThatNeedTheLostRange() {
        Interception outcomes = blockOutcomeOfMixedBatch();
        Operation healthyWrite = submitBehindFirstBatch(BACKLOG_MICROS);
        scenario.runUntil(outcomes::hasPackets);
        scenario.loseNodes(1, 2);
        Interception rowsOfSurvivor = scenario.block(ofType(Rows.class).and(involving(3)));
        scenario.runFor(5 * SECOND);
        scenario.forceRange(3, REMAINING_NODE_IDS);
        rowsOfSurvivor.remove();

        assertThat(scenario.readVersion(4, TOKEN_B2)).isEqualTo(healthyWrite.getId());
        assertThat(scenario.readVersion(4, TOKEN_A2)).isEqualTo(TestRows.NO_WRITER);
    }

    /** After a loss of range 0, range 1 would commit the batch, and run the healthy write a second time. */
    @Test
    void commandIsNotRetriedWhileOnlyAnotherRangeKnowsTheInvalidation() {
        Interception repliesOfB = scenario.block(sentBy(4, 5, 6)
                .and(sentTo(1, 2, 3))
                .and(_ -> !listMixedBatches().isEmpty()));
        Operation healthyWrite = submitBehindFirstBatch(BACKLOG_MICROS);
        scenario.runUntil(repliesOfB::hasPackets);
        TxnId id = listMixedBatches().getFirst();
        Interception invalidations = scenario.observe(ofType(Invalidate.class));
        Interception newsForB = scenario.block(sentTo(4, 5, 6)
                .and(packet -> packet.payload() instanceof Message.ForTransaction message
                        && message.id().equals(id)
                        && !(message instanceof PreAccept)));
        scenario.runUntil(invalidations::hasPackets);
        repliesOfB.remove();
        Interception retries = scenario.observe(packet -> packet.payload() instanceof PreAccept request
                && !request.id().equals(id)
                && request.definition().indexOf(TOKEN_B2) >= 0);
        scenario.runFor(50 * MILLISECOND);
        assertThat(retries.hasPackets()).isFalse();

        newsForB.remove();
        scenario.awaitSuccess(healthyWrite);
        scenario.finish();
    }

    @Test
    void healthyCommandIsRetriedIfTheOtherRangeFailsBeforeTheVote() {
        scenario.block(
                involving(2).or(involving(3)).and(_ -> !listMixedBatches().isEmpty()));

        scenario.awaitSuccess(submitBehindFirstBatch(BACKLOG_MICROS));

        assertThat(listMixedBatches()).hasSize(1);
        scenario.finish();
    }

    @ParameterizedTest
    @ValueSource(ints = {8, NO_ANCHOR_RATIO})
    void acknowledgedHealthyWritesSurviveARandomLoss(int anchorUseRatio) {
        for (int seed = 0; seed < Integer.getInteger("rondo.lossSeeds", 30); seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            assertThatCode(() -> runRandomLoss(random, anchorUseRatio))
                    .as("seed %d", seed)
                    .doesNotThrowAnyException();
        }
    }

    /** Each write has the contended token B, and a token of its own in one of the two ranges. */
    private static void runRandomLoss(SplittableRandom random, int anchorUseRatio) {
        Scenario run = createScenario(anchorUseRatio);
        IntStream.rangeClosed(1, 6).forEach(nodeId -> run.getMachine(nodeId).setExtraSyncMicros(80 * MILLISECOND));
        List<Operation> healthyWrites = new ArrayList<>();
        for (int remainingCount = random.nextInt(40, 80); remainingCount > 0; remainingCount--) {
            run.append(random.nextInt(1, 5), TOKEN_B, TOKEN_A + remainingCount);
            healthyWrites.add(run.append(random.nextInt(1, 5), TOKEN_B, TOKEN_B2 + healthyWrites.size()));
            if (remainingCount < 30 && random.nextInt(4) == 0) {
                run.block(decisions().and(sentBy(random.nextInt(1, 3))).and(sentTo(random.nextInt(3, 7))));
            }
            run.runFor(random.nextLong(30 * MILLISECOND));
        }
        run.loseNodes(1, 2);
        IntStream.of(REMAINING_NODE_IDS)
                .forEach(nodeId -> run.getMachine(nodeId).setExtraSyncMicros(0));
        Interception rowsOfSurvivor = run.block(ofType(Rows.class).and(involving(3)));
        run.runFor(5 * SECOND);
        run.forceRange(3, REMAINING_NODE_IDS);
        rowsOfSurvivor.remove();
        run.moveRange(NodeSet.of(3, 4), REMAINING_NODE_IDS);
        run.moveRange(NodeSet.of(3, 4, 5), REMAINING_NODE_IDS);

        for (int index = 0; index < healthyWrites.size(); index++) {
            Operation write = healthyWrites.get(index);
            if (write.isSuccessful()) {
                assertThat(run.readVersion(4, TOKEN_B2 + index)).isEqualTo(write.getId());
            }
        }
        run.finishAfterLoss();
    }

    /** Queues a write of B and A2, and a healthy one, while the first batch of node 1 takes {@code delayMicros}. Returns the latter. */
    private Operation submitBehindFirstBatch(long delayMicros) {
        scenario.refuseForwardedCommands();
        Interception votes = scenario.block(ofType(Vote.class).or(decisions()).and(sentTo(1)));
        for (int index = 0; index < 8; index++) {
            scenario.append(1, TOKEN_B, TOKEN_A);
        }
        scenario.runFor(2 * MILLISECOND);
        scenario.append(1, TOKEN_B, TOKEN_A2);
        Operation healthyWrite = scenario.append(1, TOKEN_B, TOKEN_B2);
        scenario.runFor(delayMicros);
        votes.release();
        return healthyWrite;
    }

    private Interception blockOutcomeOfMixedBatch() {
        return scenario.block(
                sentBy(1).and(packet -> packet.payload() instanceof Outcome outcome && outcome.tokens().length > 2));
    }

    private List<TxnId> listMixedBatches() {
        return proposals.getPayloads().stream()
                .map(payload -> ((PreAccept) payload).definition())
                .filter(Definition::hasMixedReplicaSets)
                .map(Definition::id)
                .distinct()
                .toList();
    }

    private static Scenario createScenario(int anchorUseRatio) {
        return new Scenario(6, NodeSet.of(1, 2, 3), NodeSet.of(4, 5, 6), Scenario.createAnchorSettings(anchorUseRatio));
    }
}
