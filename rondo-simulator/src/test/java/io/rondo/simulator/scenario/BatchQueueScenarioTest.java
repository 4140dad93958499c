package io.rondo.simulator.scenario;

import static io.rondo.simulator.scenario.Packets.decisions;
import static io.rondo.simulator.scenario.Packets.ofType;
import static io.rondo.simulator.scenario.Scenario.MILLISECOND;
import static io.rondo.simulator.scenario.Scenario.TOKEN_A;
import static io.rondo.simulator.scenario.Scenario.TOKEN_A2;
import static io.rondo.simulator.scenario.Scenario.TOKEN_B;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.host.Event;
import io.rondo.protocol.message.Message;
import io.rondo.protocol.message.PreAccept;
import io.rondo.protocol.message.Vote;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.simulator.workload.Operation;
import io.rondo.testing.KnownBug;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Node 7, which replicates nothing, batches contended multi-token commands. */
class BatchQueueScenarioTest {
    private static final long TOKEN_A3 = TOKEN_A2 - 2;

    private final Scenario scenario = new Scenario(7, NodeSet.of(1, 2, 3), NodeSet.of(4, 5, 6));

    @Test
    void slowBatchDoesNotDelayCommandsOnUnconnectedTokens() {
        scenario.block(packet -> packet.payload() instanceof PreAccept request && request.tokens()[0] == TOKEN_A);
        List<Operation> slowWrites = submitContendedWrites(TOKEN_A, TOKEN_B);
        scenario.runFor(MILLISECOND);

        List<Operation> writes = submitContendedWrites(TOKEN_A3, TOKEN_A2);
        scenario.runFor(20 * MILLISECOND);

        assertThat(slowWrites).noneMatch(Operation::isAnswered);
        assertThat(writes).allMatch(Operation::isSuccessful);
        scenario.finish();
    }

    @Test
    void commandsConvergeInOneBatchOnceTheirTokensAreConnected() {
        submitContendedWrites(TOKEN_A, TOKEN_A + 1);
        submitContendedWrites(TOKEN_A3, TOKEN_A2);
        Interception proposals = scenario.observe(ofType(PreAccept.class));

        scenario.append(7, TOKEN_A2, TOKEN_A);
        scenario.awaitSuccess(scenario.append(7, TOKEN_A3, TOKEN_A2));

        assertThat(proposals.getPayloads())
                .map(payload -> ((PreAccept) payload).tokens())
                .contains(new long[] {TOKEN_A3, TOKEN_A2, TOKEN_A, TOKEN_A + 1});
        scenario.finish();
    }

    @Test
    void stuckBatchDoesNotBlockUnconnectedTokens() {
        leaveStuckBatch(TOKEN_A3, TOKEN_A2);

        scenario.awaitSuccess(scenario.read(1, TOKEN_A2));
        scenario.finish();
    }

    @Test
    void stuckBatchBlocksOnlyTokensOfCommandsThatNeedTheLostRange() {
        leaveStuckBatch(TOKEN_A2, TOKEN_A);

        Operation.Answer answer = scenario.awaitAnswer(scenario.read(1, TOKEN_A2));

        KnownBug.expectFailure("K11", () -> assertThat(answer).isInstanceOf(Operation.Answer.RowsRead.class));
        scenario.finish();
    }

    /** All commands have the home token, which is therefore the anchor. */
    @Test
    void batchWithACommonTokenBlocksNoTokenOfALiveRange() {
        scenario.refuseForwardedCommands();
        Interception votes = scenario.block(ofType(Vote.class));
        submitContendedWrites(TOKEN_A3, TOKEN_B);
        submitContendedWrites(TOKEN_A3, TOKEN_A2);
        crashAfterProposal(TOKEN_A2);
        votes.remove();

        scenario.awaitSuccess(scenario.read(1, TOKEN_A2));
        scenario.awaitSuccess(scenario.read(1, TOKEN_A3));
        scenario.finish();
    }

    /** A transaction of node 6 has stalled token A3 for 150 ms. One command of the batch needs that token. */
    @Test
    void stalledTokenInvalidatesOnlyItsOwnCommandOfABatch() {
        scenario.refuseForwardedCommands();
        submitContendedWrites(TOKEN_A, TOKEN_A2).forEach(scenario::awaitSuccess);
        scenario.block(packet -> packet.payload() instanceof Message.ForTransaction message
                && message.id().getNodeId() == 6
                && !(message instanceof PreAccept));
        scenario.append(6, TOKEN_A3, TOKEN_B);
        scenario.runFor(150 * MILLISECOND);
        Interception proposals = scenario.observe(ofType(PreAccept.class));
        long retriedCount = scenario.getEventCount(Event.COMMAND_RETRIED);

        List<Operation> writes = submitContendedWrites(TOKEN_A, TOKEN_A2);
        scenario.append(7, TOKEN_A, TOKEN_A3);
        writes.forEach(scenario::awaitAnswer);

        assertThat(writes).allMatch(Operation::isSuccessful);
        assertThat(proposals.getPayloads())
                .map(payload -> ((PreAccept) payload).tokens())
                .contains(new long[] {TOKEN_A3, TOKEN_A2, TOKEN_A});
        assertThat(scenario.getEventCount(Event.COMMAND_RETRIED) - retriedCount).isLessThanOrEqualTo(1);
    }

    /**
     * Proposes a batch of trades among A and two tokens of the range of B, which has no anchor, and batched writes of {@code healthyTokens}.
     * Their coordinator and the replicas of B then crash.
     */
    private void leaveStuckBatch(long... healthyTokens) {
        scenario.refuseForwardedCommands();
        scenario.block(packet -> packet.payload() instanceof PreAccept request
                && request.definition().commands().size() == 1);
        Interception decisions = scenario.block(decisions());
        submitContendedWrites(TOKEN_A, TOKEN_B);
        submitContendedWrites(TOKEN_B, TOKEN_B + 1);
        submitContendedWrites(TOKEN_B + 1, TOKEN_A);
        submitContendedWrites(healthyTokens);
        crashAfterProposal(healthyTokens[0]);
        decisions.remove();
        assertThat(scenario.awaitAnswer(scenario.read(1, TOKEN_A))).isInstanceOf(Operation.Answer.Failed.class);
    }

    /** Crashes the coordinator and the replicas of B once a proposal with {@code token} has been voted on. */
    private void crashAfterProposal(long token) {
        Interception proposals = scenario.observe(packet -> packet.payload() instanceof PreAccept request
                && request.definition().indexOf(token) >= 0);
        scenario.runUntil(proposals::hasPackets);
        scenario.runFor(MILLISECOND / 2);
        IntStream.of(4, 5, 6, 7).forEach(scenario::crash);
        scenario.runFor(MILLISECOND);
    }

    private List<Operation> submitContendedWrites(long... tokens) {
        return Stream.generate(() -> scenario.append(7, tokens)).limit(10).toList();
    }
}
