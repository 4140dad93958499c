package io.rondo.simulator.scenario;

import static io.rondo.simulator.scenario.Packets.decisions;
import static io.rondo.simulator.scenario.Packets.ofType;
import static io.rondo.simulator.scenario.Packets.sentBy;
import static io.rondo.simulator.scenario.Packets.sentTo;
import static io.rondo.simulator.scenario.Scenario.MILLISECOND;
import static io.rondo.simulator.scenario.Scenario.SECOND;
import static io.rondo.simulator.scenario.Scenario.TOKEN_A;
import static io.rondo.simulator.scenario.Scenario.TOKEN_A2;
import static io.rondo.simulator.scenario.Scenario.TOKEN_B;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.api.Failure;
import io.rondo.protocol.message.CatchUpChunk;
import io.rondo.protocol.message.Ping;
import io.rondo.protocol.message.PreAccept;
import io.rondo.protocol.message.Promise;
import io.rondo.protocol.message.ReadRows;
import io.rondo.protocol.message.Rows;
import io.rondo.protocol.message.Vote;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.simulator.cluster.Machine;
import io.rondo.simulator.cluster.Packet;
import io.rondo.simulator.core.SeededRandom;
import io.rondo.simulator.workload.Operation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Chains of multi-token transactions advance far more slowly than writes arrive, so only batches can serve them. */
class ContentionScenarioTest {
    @Test
    void allWritesSucceedWithSlowProcessors() {
        assertThat(runContendedWrites(6, 3, 30, machine -> machine.setTaskMicros(500)))
                .allMatch(Operation::isSuccessful);
    }

    @Test
    void allWritesSucceedWithSlowDisks() {
        assertThat(runContendedWrites(6, 3, 30, machine -> machine.setExtraSyncMicros(50 * MILLISECOND)))
                .allMatch(Operation::isSuccessful);
    }

    /** The transactions of one coordinator rarely share a token, but those of all form one chain. */
    @Test
    void allWritesSucceedThroughManyCoordinators() {
        assertThat(runContendedWrites(24, 2, 40, machine -> machine.setTaskMicros(1000)))
                .allMatch(Operation::isSuccessful);
    }

    @Test
    void allWritesSucceedWithAFastClock() {
        Consumer<Machine> fault = machine -> {
            machine.setExtraSyncMicros(12 * MILLISECOND);
            machine.setClockOffsetMicros(machine.getNumber() == 7 ? 300 * MILLISECOND : 0);
        };
        assertThat(runContendedWrites(8, 2, 4, fault)).allMatch(Operation::isSuccessful);
    }

    /** Too many tokens for one batch, and too few for the burst to be free of conflicts. */
    @ParameterizedTest
    @ValueSource(ints = {300, 1000})
    void allWritesSucceedAfterALargeBurst(int tokenCount) {
        Scenario scenario = new Scenario(6, NodeSet.of(1, 2, 3), NodeSet.of(4, 5, 6));
        IntStream.rangeClosed(1, 6)
                .forEach(nodeId -> scenario.getMachine(nodeId).setTaskMicros(100));
        SeededRandom random = new SeededRandom(1);
        List<Operation> writes = new ArrayList<>();
        for (int index = 0; index < 6_000; index++) {
            writes.add(scenario.append(1 + index % 6, chooseTokens(random, 2, tokenCount)));
            scenario.runFor(index < 3_000 ? 0 : MILLISECOND);
        }
        writes.forEach(scenario::awaitSuccess);
    }

    /** Each write has less simulated time than the minimum timeout. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void replicaThatIsCatchingUpCostsNoTimeout(int laggingNodeId) {
        Scenario scenario = Scenario.withThreeReplicas(5);
        scenario.crash(laggingNodeId);
        scenario.awaitSuccess(scenario.append(4, TOKEN_A));
        scenario.runFor(3 * SECOND);
        scenario.block(ofType(CatchUpChunk.class));
        scenario.restart(laggingNodeId);
        scenario.runFor(SECOND);
        scenario.awaitSuccess(scenario.append(4, TOKEN_A));
        scenario.block(packet -> packet.payload() instanceof Rows rows && !rows.isExact());

        for (int index = 0; index < 20; index++) {
            Operation write = scenario.append(4, TOKEN_A, TOKEN_B);
            scenario.runFor(1500);
            assertThat(write.isSuccessful()).as("write %d", index).isTrue();
            scenario.runFor(10 * MILLISECOND);
        }
        scenario.finish();
    }

    /** U251. Each command of the batch has token A, and {@code ownTokenCount} others. Ten commands then wait for one of those. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void onlyADenseBatchMakesAShortChainContended(int ownTokenCount) {
        Scenario scenario = Scenario.withThreeReplicas(3);
        scenario.refuseForwardedCommands();
        Interception votes = scenario.block(ofType(Vote.class));
        for (int index = 0; index < 32; index++) {
            scenario.append(
                    1, Arrays.copyOf(new long[] {TOKEN_A, TOKEN_B + index, TOKEN_B + 100 + index}, 1 + ownTokenCount));
        }
        scenario.runFor(MILLISECOND);
        for (int index = 0; index < 9; index++) {
            scenario.append(2 + index % 2, TOKEN_B, TOKEN_B + 1000 + index);
            scenario.runFor(MILLISECOND / 2);
        }
        Interception proposals = scenario.observe(ofType(PreAccept.class));
        scenario.append(2, TOKEN_B, TOKEN_B + 2000);
        scenario.runFor(MILLISECOND / 2);

        boolean isSingle = proposals.getPayloads().stream().anyMatch(payload -> ((PreAccept) payload).mayYield());
        assertThat(isSingle).isEqualTo(ownTokenCount == 2);
        votes.release();
        scenario.finish();
    }

    /** Node 4 has no replica, and only node 1 is near it. */
    @Test
    void rowsAfterAConflictComeFromTheNearestReplica() {
        Scenario scenario = Scenario.withThreeReplicas(4);
        delayPackets(scenario, sentBy(2, 3).and(sentTo(4)), MILLISECOND);
        for (int index = 0; index < 20; index++) {
            scenario.awaitSuccess(scenario.append(4, TOKEN_A, TOKEN_B));
        }
        Interception nearReads = scenario.observe(ofType(ReadRows.class).and(sentTo(1)));
        Interception farReads = scenario.observe(ofType(ReadRows.class).and(sentTo(2, 3)));
        scenario.append(4, TOKEN_A);
        scenario.runFor(200);
        scenario.awaitSuccess(scenario.append(4, TOKEN_A, TOKEN_B));
        assertThat(nearReads.hasPackets()).isTrue();
        assertThat(farReads.hasPackets()).isFalse();
        scenario.finish();
    }

    @Test
    void replicasExecuteAtOnceForALaggingCoordinator() {
        Scenario scenario = Scenario.withThreeReplicas(4);
        delayPackets(scenario, packet -> !packet.sender().equals(packet.receiver()), 5 * MILLISECOND);
        writeThroughEachReplica(scenario, 10);
        delayPackets(scenario, sentTo(3).and(ofType(Ping.class)), 100 * MILLISECOND);
        writeThroughEachReplica(scenario, 20);

        // Node 3 commits its write, but never learns the outcome that precedes it.
        scenario.block(sentTo(3).and(decisions().or(ofType(Rows.class))));
        scenario.awaitSuccess(scenario.append(1, TOKEN_A, TOKEN_B));
        scenario.append(3, TOKEN_A, TOKEN_B);
        scenario.runFor(6 * MILLISECOND);
        long startMicros = scenario.getNowMicros();
        scenario.awaitSuccess(scenario.append(1, TOKEN_A, TOKEN_B));
        assertThat(scenario.getNowMicros() - startMicros)
                .as("simulated latency")
                .isLessThan(60 * MILLISECOND);
        scenario.finish();
    }

    @Test
    void requestOutlivesAnOlderOneOfItsBatch() {
        Scenario scenario = new Scenario(6, NodeSet.of(1, 2, 3), NodeSet.of(4, 5, 6));
        Interception firstVotes = scenario.block(ofType(Vote.class, Promise.class));
        for (int index = 0; index < 2; index++) {
            scenario.append(4, TOKEN_A);
            scenario.runFor(MILLISECOND);
        }
        Operation older = scenario.append(4, TOKEN_A);
        scenario.runFor(SECOND);
        Operation younger = scenario.append(4, TOKEN_A);
        scenario.block(packet -> packet.payload() instanceof PreAccept request
                && request.definition().commands().size() == 2);
        firstVotes.remove();

        assertThat(scenario.awaitAnswer(older)).isEqualTo(new Operation.Answer.Failed(Failure.TIMEOUT));
        scenario.healNetwork();
        scenario.awaitSuccess(younger);
        scenario.finish();
    }

    static void delayPackets(Scenario scenario, Predicate<Packet> selector, long delayMicros) {
        scenario.getNetwork()
                .addRule((packet, delivery) ->
                        scenario.getNetwork().delay(selector.test(packet) ? delayMicros : 0, delivery));
    }

    private static void writeThroughEachReplica(Scenario scenario, int roundCount) {
        for (int index = 0; index < 3 * roundCount; index++) {
            scenario.awaitSuccess(scenario.append(1 + index % 3, TOKEN_A2));
        }
    }

    static long[] chooseTokens(SeededRandom random, int chosenCount, int tokenCount) {
        return random.longs(chosenCount, 0, tokenCount)
                .map(offset -> offset + (offset % 2 == 0 ? TOKEN_A : TOKEN_B))
                .toArray();
    }

    /** Starts with a burst, and returns the last third of the writes with their answers. */
    private static List<Operation> runContendedWrites(
            int nodeCount, int tokensPerWrite, int tokenCount, Consumer<Machine> slowdown) {
        Scenario scenario = new Scenario(nodeCount, NodeSet.of(1, 2, 3), NodeSet.of(4, 5, 6));
        IntStream.rangeClosed(1, nodeCount).mapToObj(scenario::getMachine).forEach(slowdown);
        SeededRandom random = new SeededRandom(1);
        List<Operation> writes = new ArrayList<>();
        for (int index = 0; index < 6_000; index++) {
            writes.add(scenario.append(1 + index % nodeCount, chooseTokens(random, tokensPerWrite, tokenCount)));
            scenario.runFor(index < 400 ? 0 : 3 * MILLISECOND);
        }
        List<Operation> lastWrites = writes.subList(4_000, 6_000);
        lastWrites.forEach(scenario::awaitAnswer);
        return lastWrites;
    }
}
