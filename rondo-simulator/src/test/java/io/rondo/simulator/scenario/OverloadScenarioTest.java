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
import io.rondo.protocol.message.Apply;
import io.rondo.protocol.message.ForwardedRead;
import io.rondo.protocol.message.PreAccept;
import io.rondo.protocol.message.Promise;
import io.rondo.protocol.message.Rows;
import io.rondo.protocol.message.Vote;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.protocol.ring.Ranges;
import io.rondo.simulator.cluster.Packet;
import io.rondo.simulator.workload.Operation;
import io.rondo.simulator.workload.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backlog must drain on slow CPUs, where repeated requests for it would otherwise crowd out the answers. */
class OverloadScenarioTest {
    private static final int NODE_COUNT = 6;
    private static final int WRITE_COUNT = 300;
    private static final int MAX_MESSAGE_COUNT = 500 * WRITE_COUNT;

    private final Scenario scenario = new Scenario(NODE_COUNT, NodeSet.of(1, 2, 3), NodeSet.of(4, 5, 6));

    @Test
    void undecidedChainDrainsWithLinearMessageCount() {
        checkDrain(ofType(Vote.class, Promise.class), _ -> TOKEN_A);
    }

    @Test
    void committedChainDrainsWithLinearMessageCount() {
        checkDrain(ofType(Rows.class), _ -> TOKEN_A);
    }

    @Test
    void backlogOnManyTokensDrainsWithLinearMessageCount() {
        checkDrain(ofType(Vote.class, Promise.class), index -> TOKEN_A - 2L * index);
    }

    /** Its peers have received the requests, and are only slow to answer. */
    @Test
    void requestsAreNotRepeatedIntoAQueue() {
        IntStream.of(2, 3).forEach(nodeId -> scenario.getMachine(nodeId).setExtraSyncMicros(500 * MILLISECOND));
        Interception preAccepts = scenario.observe(ofType(PreAccept.class));

        scenario.awaitSuccess(scenario.append(1, TOKEN_A));

        assertThat(preAccepts.getPayloads()).hasSize(2);
    }

    /** The timeouts have not adapted yet, so each answer comes long after the next attempt was due. */
    @Test
    void forwardedReadAcceptsALateAnswer() {
        IntStream.of(1, 2, 3).forEach(nodeId -> scenario.getMachine(nodeId).setTaskMicros(30 * MILLISECOND));
        Interception requests = scenario.observe(ofType(ForwardedRead.class));

        scenario.awaitSuccess(scenario.read(4, TOKEN_A));

        assertThat(requests.getPayloads()).hasSizeLessThan(6);
    }

    /** Only barriers wait for these transactions, and each tick examines a small part of them. */
    @Test
    void backlogOfManySlicesIsResolvedEntirely() {
        scenario.block(ofType(Vote.class, Promise.class));
        for (int index = 0; index < 2_200; index++) {
            scenario.append(4, TOKEN_A - index);
            scenario.runFor(MILLISECOND / 20);
        }
        scenario.crash(4);
        assertThat(scenario.getEngine(1).getTransactionCount()).isGreaterThan(2_100);
        scenario.healNetwork();
        scenario.runUntil(() -> scenario.getEngine(1).getTransactionCount() == 0);
        scenario.restart(4);
        scenario.finish();
    }

    /** No barrier passes these transactions, so memory grows with the load until the last of them is recovered. */
    @Test
    void largeBacklogDrainsInFewRoundTripsOfSlowPeers() {
        scenario.block(ofType(Vote.class, Promise.class));
        for (int index = 0; index < 2_200; index++) {
            scenario.append(4, TOKEN_A - index);
            scenario.runFor(MILLISECOND / 20);
        }
        scenario.crash(4);
        IntStream.of(1, 2, 3).forEach(nodeId -> scenario.getMachine(nodeId).setExtraSyncMicros(100 * MILLISECOND));
        runWithWrites(3 * SECOND);
        scenario.healNetwork();
        assertThat(scenario.getEngine(1).getTransactionCount()).isGreaterThan(2_100);

        runWithWrites(20 * SECOND);

        assertThat(scenario.getEngine(1).getTransactionCount()).isLessThan(1_000);
    }

    @Test
    void stalledTokenRefusesNewWritesAlone() {
        createBacklog(ofType(Rows.class), _ -> TOKEN_A);
        assertThat(scenario.awaitAnswer(scenario.append(1, TOKEN_A)))
                .isEqualTo(new Operation.Answer.Failed(Failure.PARTITION_BLOCKED));
        scenario.awaitSuccess(scenario.append(1, TOKEN_A2));
        scenario.finish();
    }

    /** The other replicas have recovered and evicted both transactions, so their coordinator never gets an outcome. */
    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void evictedProposalsDoNotOccupyTheirQueue(int nodeId) {
        Interception loss = scenario.block(Packets.sentTo(nodeId));
        scenario.append(nodeId, TOKEN_A);
        scenario.runFor(MILLISECOND);
        Operation second = scenario.append(nodeId, TOKEN_A);
        scenario.runFor(2_900 * MILLISECOND);
        loss.remove();
        scenario.awaitAnswer(second);

        scenario.awaitSuccess(scenario.append(nodeId, TOKEN_A));
        scenario.finish();
    }

    /** Its own votes would otherwise fill the journal's queue, which stops the node. */
    @Test
    void coordinatorWithAStalledDiskRefusesWrites() {
        scenario.getMachine(1).setExtraSyncMicros(10 * SECOND);
        for (int index = 0; index < 17; index++) {
            scenario.awaitSuccess(scenario.submit(2, new Statement(Statement.Kind.PUT, TOKEN_A, 1, 4 << 20)));
        }
        assertThat(scenario.awaitAnswer(scenario.append(1, TOKEN_A2)))
                .isEqualTo(new Operation.Answer.Failed(Failure.DISK_BACKLOG));
    }

    @Test
    void batchOfShortCommandsWithLargeRowsIsSplit() {
        scenario.block(ofType(Vote.class).and(sentBy(3)));
        Interception outcomes = scenario.observe(ofType(Apply.class).and(sentTo(3)));
        List<Operation> writes = IntStream.rangeClosed(1, 12)
                .mapToObj(rowIndex -> scenario.submit(1, new Statement(Statement.Kind.PUT, TOKEN_A, rowIndex, 4 << 20)))
                .toList();
        writes.forEach(scenario::awaitSuccess);
        scenario.runFor(SECOND);
        assertThat(outcomes.getPayloads().stream()
                        .mapToLong(outcome -> ((Apply) outcome)
                                .part().effect().writes().stream()
                                        .filter(write -> write.getValueBytes() >= 4 << 20)
                                        .count())
                        .max())
                .hasValue(8);
    }

    @Test
    void standingQueueRefusesAtOnceButBurstDoesNot() {
        IntStream.of(2, 3).forEach(nodeId -> scenario.getMachine(nodeId).setTaskMicros(200));
        List<Operation> burst = IntStream.range(0, 3_000)
                .mapToObj(index -> scenario.append(1, TOKEN_A - index))
                .toList();
        scenario.runFor(MILLISECOND);
        assertThat(burst).filteredOn(Operation::isAnswered).allMatch(Operation::isSuccessful);

        List<Operation> writes = new ArrayList<>();
        for (int index = 0; index < 4_800; index++) {
            writes.add(scenario.append(1, TOKEN_A - burst.size() - index));
            scenario.runFor(MILLISECOND / 4);
            if (index == 4_000) {
                sendExpiringWrite(1);
            }
        }

        assertThat(writes.subList(writes.size() - 200, writes.size()))
                .filteredOn(Operation::isAnswered)
                .extracting(Operation::getAnswer)
                .contains(new Operation.Answer.Failed(Failure.REPLICAS_BUSY));
    }

    /** After the burst, writes arrive about as fast as they finish. Each write waits for less than half of its deadline. */
    @Test
    void lastingBacklogOfShortWaitsFailsNoRequest() {
        IntStream.of(2, 3).forEach(nodeId -> scenario.getMachine(nodeId).setTaskMicros(200));
        List<Operation> writes = new ArrayList<>();
        for (int index = 0; index < 6_000; index++) {
            writes.add(scenario.append(1, TOKEN_A - index));
            scenario.runFor(index < 2_400 ? 0 : 380);
        }

        writes.forEach(scenario::awaitSuccess);
    }

    @Test
    void lastingOverloadIsRefusedAtOnceAndNeverTimesOut() {
        IntStream.of(2, 3).forEach(nodeId -> scenario.getMachine(nodeId).setTaskMicros(MILLISECOND));
        List<Operation> writes = new ArrayList<>();
        for (int index = 0; index < 4_000; index++) {
            writes.add(scenario.append(1, TOKEN_A - index));
            scenario.runFor(MILLISECOND / 2);
        }

        assertThat(writes.getLast().getAnswer()).isEqualTo(new Operation.Answer.Failed(Failure.REPLICAS_BUSY));
        assertThat(writes).map(scenario::awaitAnswer).doesNotContain(new Operation.Answer.Failed(Failure.TIMEOUT));
    }

    /** Drivers send what a replica refuses to the other nodes, through which it would return at a higher cost. */
    @Test
    void otherNodesHoldTheirRequestsWhileTheReplicasRefuse() {
        scenario.crash(3);
        IntStream.of(1, 2).forEach(nodeId -> scenario.getMachine(nodeId).setExtraSyncMicros(200 * MILLISECOND));
        scenario.awaitSuccess(scenario.append(4, TOKEN_A));
        offerExcessWrites(0, 1_400);
        assertThat(scenario.getEventCount(Event.REQUEST_OVERLOADED)).isPositive();
        scenario.append(4, TOKEN_A + 1);
        offerExcessWrites(1_400, 1_900);

        Interception requests =
                scenario.observe(ofType(PreAccept.class, ForwardedRead.class).and(sentBy(4)));
        Operation read = scenario.read(4, TOKEN_A + 2);
        Operation write = scenario.append(4, TOKEN_A + 3);
        Operation unrelated = scenario.append(4, TOKEN_B);
        offerExcessWrites(1_900, 2_000);

        assertThat(unrelated.isSuccessful()).isTrue();
        assertThat(requests.getPayloads())
                .as("the requests of the unrelated write alone")
                .hasSize(2);
        List<Operation> metadataReads =
                List.of(scenario.read(1, Ranges.METADATA_TOKEN), scenario.read(4, Ranges.METADATA_TOKEN));
        offerExcessWrites(2_000, 2_020);
        assertThat(metadataReads).allMatch(Operation::isSuccessful);
        IntStream.of(1, 2).forEach(nodeId -> scenario.getMachine(nodeId).setExtraSyncMicros(0));
        scenario.awaitSuccess(read);
        scenario.awaitSuccess(write);
    }

    @Test
    void lostMetadataRequestIsRepeatedWhileTheReplicasRefuse() {
        scenario.crash(3);
        IntStream.of(1, 2).forEach(nodeId -> scenario.getMachine(nodeId).setExtraSyncMicros(200 * MILLISECOND));
        scenario.awaitSuccess(scenario.append(4, TOKEN_A));
        offerExcessWrites(0, 1_400);
        scenario.append(4, TOKEN_A + 1);
        offerExcessWrites(1_400, 1_900);

        Interception loss =
                scenario.block(ofType(PreAccept.class, ForwardedRead.class).and(sentBy(4)));
        Operation read = scenario.read(4, Ranges.METADATA_TOKEN);
        Operation write = scenario.append(4, Ranges.METADATA_TOKEN);
        offerExcessWrites(1_900, 1_901);
        loss.remove();
        offerExcessWrites(1_901, 4_000);

        assertThat(List.of(read, write)).allMatch(Operation::isSuccessful);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void burstWaitsAtItsCoordinatorUntilThePeersHaveRoom(boolean isRead) {
        IntStream.of(2, 3).forEach(nodeId -> scenario.getMachine(nodeId).setTaskMicros(20));
        long messageCount = scenario.getMessageCount();
        List<Operation> burst = LongStream.range(0, 2_500)
                .map(index -> TOKEN_A - 2 * index)
                .mapToObj(token -> isRead ? scenario.read(1, token) : scenario.append(1, token))
                .toList();
        scenario.runFor(20); // The longest wake-up of an event loop.
        // A window of 1,024 requests, and its pings, for each of two peers.
        assertThat(scenario.getMessageCount() - messageCount).isBetween(1_024L, 2_100L);
        burst.forEach(scenario::awaitSuccess);
    }

    /** The first writes adapt the timeouts to the slow syncs, so that no peer is suspected. */
    @Test
    void newRequestsDoNotOvertakeThoseThatWaitForAWindow() {
        IntStream.of(2, 3).forEach(nodeId -> scenario.getMachine(nodeId).setExtraSyncMicros(40 * MILLISECOND));
        for (int index = 1; index <= 500; index++) {
            scenario.append(1, TOKEN_A - index);
            scenario.runFor(MILLISECOND);
        }
        long heldCount = scenario.getEventCount(Event.REQUEST_HELD);
        Interception preAccepts = scenario.observe(ofType(PreAccept.class).and(Packets.sentTo(2)));
        List<Operation> writes = new ArrayList<>();
        for (int index = 0; index < 4_000; index++) {
            writes.add(scenario.append(1, TOKEN_A + index));
            scenario.runFor(30);
        }
        writes.forEach(scenario::awaitSuccess);

        assertThat(scenario.getEventCount(Event.REQUEST_HELD) - heldCount).isGreaterThan(1_000);
        assertThat(preAccepts.getPayloads().stream()
                        .map(payload -> ((PreAccept) payload).tokens()[0])
                        .distinct())
                .isSorted();
    }

    /** Sends five writes on new tokens to each of the nodes 1 and 2, in every millisecond of the interval. */
    private void offerExcessWrites(int startMillis, int endMillis) {
        for (int index = 10 * startMillis; index < 10 * endMillis; index++) {
            scenario.append(1 + index % 2, TOKEN_A - index);
            scenario.runFor(MILLISECOND / 10);
            if (index == 11_000) {
                IntStream.of(1, 2).forEach(this::sendExpiringWrite);
            }
        }
    }

    /** It has used most of its time, which starts an overload sooner than the backlog would. */
    private void sendExpiringWrite(int nodeId) {
        scenario.sendWithDeadline(nodeId, TOKEN_A + 10, true, MILLISECOND);
    }

    /** Keeps the journals of range 0 syncing, so that the timeouts follow the sync time. */
    private void runWithWrites(long durationMicros) {
        for (int index = 0; index < durationMicros / (50 * MILLISECOND); index++) {
            scenario.append(1 + index % 3, TOKEN_A + 1 + index);
            scenario.runFor(50 * MILLISECOND);
        }
    }

    private void checkDrain(Predicate<Packet> outage, IntToLongFunction sharedToken) {
        createBacklog(outage, sharedToken);
        IntStream.rangeClosed(1, NODE_COUNT)
                .forEach(nodeId -> scenario.getMachine(nodeId).setTaskMicros(2 * MILLISECOND));
        scenario.healNetwork();
        long messageCount = scenario.getMessageCount();
        scenario.runUntil(() -> scenario.getMessageCount() - messageCount > MAX_MESSAGE_COUNT
                || IntStream.rangeClosed(1, NODE_COUNT)
                        .allMatch(nodeId -> scenario.getEngine(nodeId).getTransactionCount() == 0));
        assertThat(scenario.getMessageCount() - messageCount).isLessThan(MAX_MESSAGE_COUNT);
        scenario.finish();
    }

    /** Each write has its own first token, so that it is a transaction of its own. */
    private void createBacklog(Predicate<Packet> outage, IntToLongFunction sharedToken) {
        scenario.block(outage);
        for (int index = 1; index <= WRITE_COUNT; index++) {
            scenario.append(1 + index % NODE_COUNT, TOKEN_B + index, sharedToken.applyAsLong(index));
            scenario.runFor(MILLISECOND);
        }
        scenario.runFor(SECOND);
    }
}
