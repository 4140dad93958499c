package io.rondo.simulator.scenario;

import static io.rondo.simulator.scenario.Scenario.MILLISECOND;
import static io.rondo.simulator.scenario.Scenario.TOKEN_A;
import static io.rondo.simulator.scenario.Scenario.TOKEN_B;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.api.Command;
import io.rondo.protocol.host.Network;
import io.rondo.protocol.message.Accept;
import io.rondo.protocol.message.Commit;
import io.rondo.protocol.message.Message;
import io.rondo.protocol.message.PreAccept;
import io.rondo.protocol.message.StoreOutcome;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.protocol.row.Write;
import io.rondo.protocol.txn.Acceptance;
import io.rondo.protocol.txn.Ballot;
import io.rondo.protocol.txn.Definition;
import io.rondo.protocol.txn.Dependencies;
import io.rondo.protocol.txn.Effect;
import io.rondo.protocol.txn.Timestamp;
import io.rondo.protocol.txn.TxnId;
import io.rondo.simulator.cluster.EngineLoop;
import io.rondo.simulator.workload.Statement;
import io.rondo.simulator.workload.TestCommand;
import io.rondo.simulator.workload.TestRows;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Release 0.7.0 sends a transaction with an anchor whole, and its journals can hold one. Node 7 sends what such a coordinator does. */
class WholeAnchorScenarioTest {
    private static final int COMMAND_ID = 1_000;
    private static final long[] TOKENS = {TOKEN_A, TOKEN_B};

    private final Scenario scenario = new Scenario(7, NodeSet.of(1, 2, 3), NodeSet.of(4, 5, 6));

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recoveryAfterARestartAdoptsAnAcceptedOutcomeOrInvalidates(boolean isOutcomeAccepted) {
        TxnId id = TxnId.create(scenario.getMachine(7).getWallMicros(), 7, 1, 1, Long.SIZE);
        TestCommand command = new TestCommand(
                COMMAND_ID, List.of(Statement.createAppend(TOKEN_A), Statement.createAppend(TOKEN_B)), false);
        Definition definition = new Definition(id, TOKENS, new boolean[2], List.of(command.encode()), false, 0);
        scenario.getChecker().checkProposal(id, TOKENS);
        sendToNodes(new PreAccept(definition, new long[0], Command.ANY_SCHEMA_VERSION), 1, 2, 3, 4, 5, 6);
        scenario.getChecker()
                .recordOrder(new Commit(definition, id.micros(), List.of(Dependencies.NONE, Dependencies.NONE)));
        if (isOutcomeAccepted) {
            Acceptance value = new Acceptance(
                    Ballot.OUTCOME, id.micros(), createOutcome(id).encode());
            sendToNodes(new Accept(id, new long[] {TOKEN_A}, value, null), 1, 2);
        }
        scenario.crash(7);
        IntStream.rangeClosed(1, 6).forEach(scenario::restart);

        int expectedVersion = isOutcomeAccepted ? COMMAND_ID : TestRows.NO_WRITER;
        assertThat(scenario.readVersion(4, TOKEN_B)).isEqualTo(expectedVersion);
        assertThat(scenario.readVersion(3, TOKEN_A)).isEqualTo(expectedVersion);
    }

    private static StoreOutcome createOutcome(TxnId id) {
        byte[] version = ByteBuffer.allocate(Integer.BYTES).putInt(COMMAND_ID).array();
        List<Effect> effects = LongStream.of(TOKENS)
                .mapToObj(token -> new Effect(
                        token,
                        Timestamp.ZERO,
                        List.of(new Write.Put(TestRows.getKey(token, TestRows.VERSION_ROW), version))))
                .toList();
        return new StoreOutcome(id, id.micros(), TOKENS, effects, List.of(version));
    }

    private void sendToNodes(Message message, int... nodeIds) {
        EngineLoop loop = scenario.getLoop(7);
        loop.execute(_ -> IntStream.of(nodeIds).forEach(nodeId -> loop.send(nodeId, Network.ROUTED, message)));
        scenario.runFor(MILLISECOND);
    }
}
