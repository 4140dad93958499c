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

import io.rondo.protocol.Settings;
import io.rondo.protocol.host.Event;
import io.rondo.protocol.message.ForwardedCommands;
import io.rondo.protocol.message.Vote;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.simulator.workload.Operation;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A drop on token B, whose buyers in the range of A have other requests too. Nodes 7 and 8 replicate nothing. */
class SharedBuyerScenarioTest {
    private static final int BATCH_SIZE = 10;

    private final Scenario scenario =
            new Scenario(8, NodeSet.of(1, 2, 3), NodeSet.of(4, 5, 6), Settings.createDefault());

    private int purchaseCount;

    /** The replicas of the drop's row are slow, and every node is up. */
    @Test
    void writeOfABuyerDoesNotInvalidateTheBatchOfALiveCoordinator() {
        scenario.refuseForwardedCommands();
        submitPurchases(7).forEach(scenario::awaitSuccess);
        Interception votes =
                scenario.block(ofType(Vote.class).and(sentBy(4, 5, 6)).and(sentTo(7)));
        List<Operation> purchases = submitPurchases(7);
        scenario.runUntil(votes::hasPackets);
        long retriedCount = scenario.getEventCount(Event.COMMAND_RETRIED);

        scenario.append(1, TOKEN_A + purchaseCount);
        scenario.runFor(350 * MILLISECOND);
        votes.release();
        purchases.forEach(scenario::awaitAnswer);

        assertThat(scenario.getEventCount(Event.COMMAND_RETRIED)).isEqualTo(retriedCount);
    }

    /** Two buyers trade, and one of them buys. The round trips keep forwarded purchases in flight at all times. */
    @Test
    void dropReturnsToItsOwnHomeTokenAfterTheTrades() {
        ContentionScenarioTest.delayPackets(scenario, _ -> true, 30 * MILLISECOND);
        runDrop(SECOND);
        for (int index = 0; index < BATCH_SIZE; index++) {
            scenario.append(7, TOKEN_A2, TOKEN_A);
        }
        runDrop(300 * MILLISECOND);
        scenario.append(7, TOKEN_B, TOKEN_A);
        runDrop(5 * SECOND);
        Interception forwards = scenario.observe(ofType(ForwardedCommands.class));

        runDrop(SECOND);

        List<Long> homeTokens = forwards.getPayloads().stream()
                .map(payload -> ((ForwardedCommands) payload).homeToken())
                .distinct()
                .toList();
        assertThat(homeTokens).containsExactly(TOKEN_B);
    }

    private void runDrop(long durationMicros) {
        for (long endMicros = scenario.getNowMicros() + durationMicros; scenario.getNowMicros() < endMicros; ) {
            submitPurchases(7);
            scenario.runFor(50 * MILLISECOND);
            submitPurchases(8);
            scenario.runFor(50 * MILLISECOND);
        }
    }

    /** Each purchase has a new buyer. */
    private List<Operation> submitPurchases(int nodeId) {
        return IntStream.range(0, BATCH_SIZE)
                .mapToObj(_ -> scenario.append(nodeId, TOKEN_B, TOKEN_A + ++purchaseCount))
                .toList();
    }
}
