package io.rondo.simulator.scenario;

import static io.rondo.simulator.scenario.Packets.involving;
import static io.rondo.simulator.scenario.Packets.ofType;
import static io.rondo.simulator.scenario.Packets.sentBy;
import static io.rondo.simulator.scenario.Packets.sentTo;
import static io.rondo.simulator.scenario.Scenario.MILLISECOND;
import static io.rondo.simulator.scenario.Scenario.TOKEN_A;
import static io.rondo.simulator.scenario.Scenario.TOKEN_A2;
import static io.rondo.simulator.scenario.Scenario.TOKEN_B;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.Settings;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.host.Event;
import io.rondo.protocol.message.Accepted;
import io.rondo.protocol.message.Fetch;
import io.rondo.protocol.message.PreAccept;
import io.rondo.protocol.message.Promise;
import io.rondo.protocol.message.ReadRows;
import io.rondo.protocol.message.Recover;
import io.rondo.protocol.message.Rows;
import io.rondo.protocol.message.Vote;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.simulator.workload.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Token A is the hot token, on nodes 1 to 3. Token B is a buyer, on nodes 4 to 6. */
class HotTokenScenarioTest {
    private final Scenario scenario = new Scenario(6, NodeSet.of(1, 2, 3), NodeSet.of(4, 5, 6));

    @Test
    void majorityLostDuringAcceptDoesNotBlockOtherTokens() {
        Operation purchase = startSlowPath(scenario.block(ofType(Accepted.class).and(sentBy(5, 6))));
        scenario.crash(5);
        scenario.crash(6);
        scenario.awaitSuccess(scenario.append(2, TOKEN_A));
        assertThat(scenario.awaitAnswer(purchase)).isEqualTo(new Operation.Answer.Failed(Failure.UNAVAILABLE));
        scenario.finish();
    }

    @Test
    void coordinatorThatAbandonsKeepsCommitOfRecovery() {
        scenario.blockProposalReports();
        Interception decisions = scenario.block(Packets.decisions());
        Interception acceptances = scenario.block(sentTo(1).and(ofType(Accepted.class)));
        Interception ownRecovery = scenario.block(sentBy(1).and(ofType(Recover.class)));
        startSlowPath(acceptances);
        scenario.read(3, TOKEN_A);
        scenario.runUntil(decisions::hasPackets);
        scenario.block(involving(3).or(sentTo(1).and(sentBy(5, 6))));
        ownRecovery.remove();
        acceptances.remove();
        Interception promises = scenario.observe(sentTo(1).and(sentBy(2)).and(ofType(Promise.class)));
        scenario.runUntil(promises::hasPackets);
        scenario.runFor(10 * MILLISECOND);
        assertThat(scenario.getEventCount(Event.RECOVERY_FOUND_ABANDONED)).isZero();
        scenario.finish();
    }

    /** The queue outlasts the delay of the overflow queue, and a buyer often has a purchase in the previous batch. */
    @Test
    void longQueueIsSplitIntoBatchesOfBoundedCost() {
        scenario.getMachine(1).setExtraSyncMicros(40 * MILLISECOND);
        Interception preAccepts = scenario.observe(ofType(PreAccept.class));
        IntStream.range(0, 1_500)
                .mapToObj(index -> scenario.append(1, TOKEN_A, TOKEN_B + (index % 50 == 0 ? index + 49 : index)))
                .toList()
                .forEach(scenario::awaitSuccess);
        assertThat(preAccepts.getPayloads().stream()
                        .mapToInt(message -> ((PreAccept) message).tokens().length - 1)
                        .max()
                        .orElseThrow())
                .isBetween(16, 100);
        scenario.finish();
    }

    /** The buyers have lower tokens than the drop's row. Some buy twice in a row, and so share a token with another unanswered purchase. */
    @Test
    void replicaOfTheDropCoordinatesItsPurchases() {
        Interception preAccepts = scenario.observe(ofType(PreAccept.class));
        IntStream.range(0, 1_000)
                .mapToObj(index -> scenario.append(1, TOKEN_B, TOKEN_A + (index % 50 == 49 ? index - 1 : index)))
                .toList()
                .forEach(scenario::awaitSuccess);

        assertThat(preAccepts.getPayloads())
                .extracting(payload -> ((PreAccept) payload).id().getNodeId())
                .isNotEmpty()
                .isSubsetOf(4, 5, 6);
        scenario.finish();
    }

    @Test
    void batchGetsTheRowsOfOtherReplicaSetsDuringItsVote() {
        scenario.block(ofType(ReadRows.class).or(ofType(Fetch.class)));
        IntStream.range(0, 20)
                .mapToObj(index -> scenario.append(1, TOKEN_A, TOKEN_B + index))
                .toList()
                .forEach(scenario::awaitSuccess);

        assertThat(scenario.getEventCount(Event.COMMAND_BATCHED)).isEqualTo(20);
        assertThat(scenario.getEventCount(Event.ROWS_REQUESTED)).isZero();
        scenario.finish();
    }

    /** With two batches in flight, the last purchases would wait for longer than their deadline. Some buyers buy twice. */
    @Test
    void dropOverlapsTheBatchesThatWaitForSlowBuyers() {
        Scenario production = new Scenario(6, NodeSet.of(1, 2, 3), NodeSet.of(4, 5, 6), Settings.createDefault());
        production
                .getNetwork()
                .addRule((packet, delivery) ->
                        production.getNetwork().delay(sentBy(4, 5, 6).test(packet) ? 400 * MILLISECOND : 0, delivery));
        for (int index = 0; index < 20; index++) {
            production.awaitAnswer(production.append(1, TOKEN_A, TOKEN_B - 1));
        }
        List<Operation> purchases = new ArrayList<>();
        for (int index = 0; index < 16_000; index++) {
            purchases.add(production.append(1, TOKEN_A, TOKEN_B + (index % 100 == 99 ? index - 300 : index)));
            production.runFor(MILLISECOND / 10);
        }

        purchases.forEach(production::awaitSuccess);
    }

    @Test
    void unrelatedTradeNeitherWaitsForNorJoinsTheBatchesOfAHotToken() {
        Interception preAccepts = scenario.observe(ofType(PreAccept.class));
        List<Operation> purchases = IntStream.range(0, 1_500)
                .mapToObj(index -> scenario.append(1, TOKEN_B + index, TOKEN_A))
                .toList();

        scenario.awaitSuccess(scenario.append(1, TOKEN_A2, TOKEN_B - 1));

        assertThat(purchases).filteredOn(Operation::isAnswered).hasSizeLessThan(200);
        purchases.forEach(scenario::awaitSuccess);
        assertThat(preAccepts.getPayloads())
                .extracting(payload -> ((PreAccept) payload).tokens())
                .filteredOn(tokens -> tokens[0] == TOKEN_A2)
                .isNotEmpty()
                .allMatch(tokens -> tokens.length == 2);
        assertThat(scenario.getEventCount(Event.COMMAND_BATCHED)).isGreaterThan(1_490);
    }

    @Test
    void coordinatorWithoutRowsGetsResultFromReplicasThatExecute() {
        scenario.block(ofType(Rows.class).or(ofType(ReadRows.class)).or(ofType(Fetch.class)));
        scenario.awaitSuccess(scenario.append(4, TOKEN_A));
        scenario.finish();
    }

    /** Node 1 proposes a write of both tokens. One vote on B is lost, so the call returns during the slow path. */
    private Operation startSlowPath(Interception acceptPhase) {
        scenario.block(ofType(Vote.class).and(sentBy(6)));
        Operation purchase = scenario.append(1, TOKEN_A, TOKEN_B);
        scenario.runUntil(acceptPhase::hasPackets);
        return purchase;
    }
}
