package io.rondo.simulator.scenario;

import static io.rondo.simulator.scenario.Packets.ofType;
import static io.rondo.simulator.scenario.Packets.sentTo;
import static io.rondo.simulator.scenario.Scenario.MILLISECOND;
import static io.rondo.simulator.scenario.Scenario.SECOND;
import static io.rondo.simulator.scenario.Scenario.TOKEN_A;
import static io.rondo.simulator.scenario.Scenario.TOKEN_B;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.host.Event;
import io.rondo.protocol.message.DefinitionCopy;
import io.rondo.protocol.message.PreAccept;
import io.rondo.protocol.message.Recover;
import io.rondo.protocol.message.Vote;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.simulator.workload.Operation;
import io.rondo.simulator.workload.Statement;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Recovery finishes at any bandwidth and round trip, and sends a definition only to the replicas that lack it. */
class SlowRecoveryScenarioTest {
    private static final int STATEMENT_COUNT = 20_000;
    private static final int DEFINITION_BYTES = 14 * STATEMENT_COUNT;

    private final Scenario scenario = new Scenario(7, NodeSet.of(1, 2, 3), NodeSet.of(4, 5, 6));

    @Test
    void ballotsOfReplicasThatHaveTheDefinitionDoNotSendIt() {
        scenario.block(ofType(Vote.class));
        Operation write = scenario.submit(7, createStatements(TOKEN_A));
        scenario.runFor(MILLISECOND);
        scenario.crash(7);
        BandwidthLimit links = new BandwidthLimit(scenario, DEFINITION_BYTES);

        assertThat(scenario.readVersion(2, TOKEN_A)).isEqualTo(write.getId());

        assertThat(scenario.getEventCount(Event.RECOVERY_STARTED)).isPositive();
        assertThat(links.getByteCount()).isLessThan(DEFINITION_BYTES);
        scenario.finish();
    }

    /** Node 3 lacks the definition, and the majority needs it. */
    @ParameterizedTest
    @ValueSource(ints = {1, 4, 20})
    void definitionTravelsOnceHoweverLongThatTakes(int transferSeconds) {
        Interception votes =
                scenario.block(ofType(Vote.class).or(ofType(PreAccept.class).and(sentTo(3))));
        Operation write = scenario.submit(1, createStatements(TOKEN_A));
        scenario.runFor(MILLISECOND);
        scenario.crash(1);
        votes.remove();
        Interception copies = scenario.observe(ofType(DefinitionCopy.class));
        var _ = new BandwidthLimit(scenario, DEFINITION_BYTES / transferSeconds);

        readUntilSuccess(TOKEN_A, 4 * transferSeconds + 4, 2, 3);

        assertThat(copies.getPayloads()).hasSize(1);
        assertThat(scenario.readVersion(3, TOKEN_A)).isEqualTo(write.getId());
        scenario.finish();
    }

    /** All six replicas wait for the transaction, because a barrier has listed it. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void ballotsOutlastAnyRoundTrip(int delaySeconds) {
        Interception votes = scenario.block(ofType(Vote.class, Recover.class));
        scenario.append(7, TOKEN_A, TOKEN_B);
        scenario.runFor(MILLISECOND);
        scenario.crash(7);
        scenario.runFor(SECOND);
        votes.remove();
        scenario.getNetwork()
                .addRule((packet, delivery) -> scenario.getNetwork()
                        .delay(packet.sender().equals(packet.receiver()) ? 0 : delaySeconds * SECOND, delivery));
        Interception decisions = scenario.observe(Packets.decisions());

        scenario.runUntil(() -> !decisions.getPayloads().isEmpty());

        assertThat(scenario.getNowMicros()).isLessThan(30L * delaySeconds * SECOND);
    }

    @Test
    void distantEnginesStopPingingWhenIdle() {
        scenario.getNetwork().addRule((_, delivery) -> scenario.getNetwork().delay(65 * MILLISECOND, delivery));
        scenario.awaitSuccess(scenario.append(1, TOKEN_A, TOKEN_B));
        scenario.runFor(20 * SECOND);
        long messageCount = scenario.getMessageCount();

        scenario.runFor(5 * SECOND);

        assertThat(scenario.getMessageCount()).isEqualTo(messageCount);
    }

    private void readUntilSuccess(long token, int maxSeconds, int... nodeIds) {
        for (int second = 0; second < maxSeconds; second++) {
            var reads = IntStream.of(nodeIds)
                    .mapToObj(nodeId -> scenario.read(nodeId, token))
                    .toList();
            scenario.runFor(SECOND);
            if (reads.stream().allMatch(Operation::isSuccessful)) {
                return;
            }
        }
        throw new AssertionError("no reads succeeded within " + maxSeconds + " s");
    }

    private static Statement[] createStatements(long token) {
        return IntStream.range(0, STATEMENT_COUNT)
                .mapToObj(index ->
                        index == 0 ? Statement.createAppend(token) : new Statement(Statement.Kind.GET, token, 2, 0))
                .toArray(Statement[]::new);
    }
}
