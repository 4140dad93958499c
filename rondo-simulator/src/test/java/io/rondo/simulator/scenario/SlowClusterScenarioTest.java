package io.rondo.simulator.scenario;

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
import io.rondo.protocol.host.Event;
import io.rondo.protocol.message.Ping;
import io.rondo.protocol.message.PreAccept;
import io.rondo.protocol.message.Rows;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.simulator.core.SeededRandom;
import io.rondo.simulator.workload.Operation;
import io.rondo.testing.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** All nodes are up, but every message takes long, as it does on saturated CPUs. Requests time out after 3 s. */
class SlowClusterScenarioTest {
    private static final int NODE_COUNT = 7;

    private final Scenario scenario = new Scenario(NODE_COUNT, NodeSet.of(1, 2, 3), NodeSet.of(4, 5, 6));

    @Test
    void tradesWithinAGroupOfTokensAllSucceed() {
        delayAllPackets(60 * MILLISECOND);

        assertThat(runTrades()).allMatch(Operation::isSuccessful);
    }

    /** Every 2 s, the trades move to four tokens whose contention no node has seen. */
    @Test
    void tradesWithinNewGroupsOfTokensAllSucceed() {
        delayAllPackets(80 * MILLISECOND);
        scenario.runFor(3 * SECOND);
        SeededRandom random = new SeededRandom(1);
        List<Operation> trades = new ArrayList<>();
        for (int index = 0; index < 400; index++) {
            long offset = 10L * (index / 100);
            long[] tokens = LongStream.of(ContentionScenarioTest.chooseTokens(random, 2, 4))
                    .map(token -> token + offset)
                    .toArray();
            trades.add(scenario.append(1 + index % NODE_COUNT, tokens));
            scenario.runFor(20 * MILLISECOND);
        }

        trades.forEach(scenario::awaitSuccess);
    }

    /** More commands than a loop has batch queues. */
    @Test
    void commandsWithoutConflictsTakeOneRoundTrip() {
        delayAllPackets(80 * MILLISECOND);
        List<Operation> writes = new ArrayList<>();
        for (int index = 0; index < 40; index++) {
            writes.add(scenario.append(7, TOKEN_A + index, TOKEN_B + index));
            scenario.runFor(MILLISECOND);
        }
        scenario.runFor(170 * MILLISECOND);

        assertThat(writes).allMatch(Operation::isSuccessful);
    }

    /** The chain has a transaction of each node, and each takes two messages. */
    @Test
    void tradesWithinAGroupOfTokensSucceedWhereOtherTradesDo() {
        delayAllPackets(200 * MILLISECOND);
        scenario.awaitSuccess(scenario.append(7, TOKEN_A, TOKEN_B));

        List<Operation> trades = runTrades();

        KnownBug.expectFailure("K16", () -> assertThat(trades).allMatch(Operation::isSuccessful));
    }

    /** Each range has a majority of fast nodes. A cold node could coordinate its share, but not beside its work as a replica. */
    @Test
    void tradesSucceedWithAColdReplicaOfEachRange() {
        IntStream.of(3, 6).forEach(nodeId -> scenario.getMachine(nodeId).setTaskMicros(10 * MILLISECOND));
        scenario.awaitSuccess(scenario.append(3, TOKEN_A, TOKEN_B));

        List<Operation> trades = runTrades();

        KnownBug.expectFailure("K20", () -> assertThat(trades).allMatch(Operation::isSuccessful));
    }

    /** Without the loss, all these trades succeed. */
    @Test
    void tradesSucceedDespitePacketLoss() {
        delayAllPackets(60 * MILLISECOND);
        SeededRandom random = new SeededRandom(1);
        scenario.block(packet -> !packet.sender().equals(packet.receiver()) && random.nextInt(100) < 15);

        List<Operation> trades = runTrades();

        KnownBug.expectFailure("K25", () -> assertThat(trades).allMatch(Operation::isSuccessful));
    }

    @Test
    void slowReplicaSetDelaysNoTransactionOfAnother() {
        delayMajorityOfRangeA();
        for (int index = 0; index < 400; index++) {
            scenario.append(7, TOKEN_A + 2L * index, TOKEN_A + 2L * index + 1);
        }

        Operation write = scenario.append(7, TOKEN_B, TOKEN_B + 1);
        scenario.runFor(100 * MILLISECOND);

        assertThat(write.isSuccessful()).isTrue();
    }

    @Test
    void conflictsOnASlowReplicaSetDelayNoTransactionOfAnother() {
        delayMajorityOfRangeA();
        for (int index = 0; index < 40; index++) {
            scenario.append(7, TOKEN_A + index / 2, TOKEN_B + 1000 + index);
        }
        Operation write = scenario.append(7, TOKEN_B, TOKEN_B + 1);
        scenario.runFor(100 * MILLISECOND);

        assertThat(write.isSuccessful()).isTrue();
    }

    @Test
    void batchesOfASlowReplicaSetDelayNoBatchOfAnother() {
        delayMajorityOfRangeA();
        for (int index = 0; index < 200; index++) {
            scenario.append(7, TOKEN_A + 2L * (index / 10), TOKEN_A + 2L * (index / 10) + 1);
        }
        scenario.runFor(MILLISECOND);

        List<Operation> writes = IntStream.range(0, 10)
                .mapToObj(_ -> scenario.append(7, TOKEN_B, TOKEN_B + 1))
                .toList();
        scenario.runFor(100 * MILLISECOND);

        assertThat(writes).allMatch(Operation::isSuccessful);
    }

    @Test
    void conflictsOnAReplicaSetDelayNoTransactionOfAnEquallyFastOne() {
        delayAllPackets(40 * MILLISECOND);
        Operation control = scenario.append(7, TOKEN_B + 2, TOKEN_B + 3);
        scenario.runFor(100 * MILLISECOND);
        assertThat(control.isSuccessful()).isTrue();
        for (int index = 0; index < 200; index++) {
            scenario.append(7, TOKEN_A + index / 2, TOKEN_A + 2000 + index);
        }
        scenario.runFor(MILLISECOND);

        Operation write = scenario.append(7, TOKEN_B, TOKEN_B + 1);
        scenario.runFor(300 * MILLISECOND);

        assertThat(write.isSuccessful()).isTrue();
    }

    @Test
    void windowGrowsWithTheDistanceOfTheMajority() {
        delayMajorityOfRangeA();
        for (int index = 0; index < 80; index++) {
            scenario.awaitSuccess(scenario.append(7, TOKEN_A));
        }
        Interception proposals = scenario.observe(ofType(PreAccept.class).and(sentTo(1)));
        for (int index = 0; index < 400; index++) {
            scenario.append(7, TOKEN_A + index, TOKEN_B + index);
        }
        scenario.runFor(MILLISECOND);

        assertThat(proposals.getPayloads().size()).isEqualTo(400);
    }

    @Test
    void voteBehindAnAdvancingChainIsNotDeferred() {
        delayAllPackets(80 * MILLISECOND);
        Interception rows = scenario.block(ofType(Rows.class));
        scenario.append(1, TOKEN_A, TOKEN_B);
        scenario.runFor(10 * MILLISECOND);
        scenario.append(2, TOKEN_A, TOKEN_B);
        scenario.runFor(180 * MILLISECOND);
        Operation write = scenario.append(7, TOKEN_A, TOKEN_A2);
        scenario.runFor(100 * MILLISECOND);
        rows.release();
        scenario.awaitSuccess(write);

        assertThat(scenario.getEventCount(Event.VOTE_DEFERRED)).isZero();
    }

    @Test
    void silenceOfTwoTimeoutsStartsNoRelay() {
        delayAllPackets(80 * MILLISECOND);
        Interception queued = scenario.block(sentBy(1).and(sentTo(2)));
        long initialCount = scenario.getEventCount(Event.DECISION_RELAYED);
        for (int index = 0; index < 150; index++) {
            scenario.append(1 + index % 3, TOKEN_A + index);
            scenario.runFor(10 * MILLISECOND);
            if (index == 70) {
                queued.release();
            }
        }

        assertThat(scenario.getEventCount(Event.DECISION_RELAYED)).isEqualTo(initialCount);
    }

    @Test
    void pingsToAPeerWithALongQueueBackOff() {
        scenario.awaitSuccess(scenario.append(7, TOKEN_A));
        Interception pings = scenario.observe(ofType(Ping.class).and(sentBy(7)).and(sentTo(1)));
        Interception queued = scenario.block(sentBy(7));
        List<Operation> writes = new ArrayList<>();
        for (int index = 0; index < 100; index++) {
            writes.add(scenario.append(7, TOKEN_A + index));
            scenario.runFor(9 * MILLISECOND);
        }
        assertThat(pings.getPayloads()).hasSizeLessThan(20);

        queued.release();
        writes.forEach(scenario::awaitSuccess);
    }

    @Test
    void requestDoesNotTimeOutWithASlightlyOlderOneOfItsBatch() {
        Interception proposals = scenario.block(ofType(PreAccept.class));
        for (int index = 0; index < 2; index++) {
            scenario.append(7, TOKEN_A);
            scenario.runFor(MILLISECOND);
        }
        Operation older = scenario.append(7, TOKEN_A);
        scenario.runFor(250 * MILLISECOND);
        Operation younger = scenario.append(7, TOKEN_A);
        scenario.block(packet -> packet.payload() instanceof PreAccept request
                && request.definition().commands().size() > 1);
        proposals.release();

        assertThat(scenario.awaitAnswer(older)).isEqualTo(new Operation.Answer.Failed(Failure.TIMEOUT));
        scenario.runFor(200 * MILLISECOND);
        assertThat(younger.isAnswered()).isFalse();
    }

    /** Returns once the timeouts of node 7 have adapted. */
    private void delayMajorityOfRangeA() {
        ContentionScenarioTest.delayPackets(scenario, sentTo(2).or(sentTo(3)), 180 * MILLISECOND);
        for (int index = 0; index < 20; index++) {
            scenario.awaitSuccess(scenario.append(7, TOKEN_A));
        }
    }

    /** Sends 50 trades a second among six tokens through all nodes, and returns them with their answers. */
    private List<Operation> runTrades() {
        SeededRandom random = new SeededRandom(1);
        List<Operation> trades = new ArrayList<>();
        for (int index = 0; index < 600; index++) {
            trades.add(scenario.append(1 + index % NODE_COUNT, ContentionScenarioTest.chooseTokens(random, 3, 6)));
            scenario.runFor(20 * MILLISECOND);
        }
        trades.forEach(scenario::awaitAnswer);
        return trades;
    }

    /** Returns once the timeouts of all nodes have adapted to {@code delayMicros}. */
    private void delayAllPackets(long delayMicros) {
        ContentionScenarioTest.delayPackets(
                scenario, packet -> !packet.sender().equals(packet.receiver()), delayMicros);
        for (int index = 0; index < 50 * NODE_COUNT; index++) {
            scenario.append(1 + index % NODE_COUNT, TOKEN_A + 1000 + index, TOKEN_B + 1000 + index);
            scenario.runFor(10 * MILLISECOND);
        }
        scenario.runFor(SECOND);
    }
}
