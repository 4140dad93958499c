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

import io.rondo.protocol.message.CatchUpChunk;
import io.rondo.protocol.message.CatchUpRequest;
import io.rondo.protocol.message.Fetch;
import io.rondo.protocol.message.Probe;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.protocol.ring.Placement;
import io.rondo.protocol.ring.Topology;
import io.rondo.simulator.workload.Operation;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An acknowledged trade whose outcome has reached only one of its ranges must survive a partition between the two. */
class OutcomeReplicationScenarioTest {
    private static final int[] ALL_NODES = {1, 2, 3, 4, 5, 6, 7};

    private final Scenario scenario = new Scenario(7, NodeSet.of(1, 2, 3), NodeSet.of(4, 5, 6));

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void catchUpKeepsTheWholeOutcomeOfANewerEpoch(boolean isEpochLate) {
        Interception isolation = scenario.block(involving(3));
        scenario.awaitSuccess(scenario.append(1, TOKEN_A2));
        scenario.runFor(2 * SECOND);
        scenario.moveRange(1, NodeSet.of(4, 5, 7), 1, 2, 4, 5, 6, 7);
        if (!isEpochLate) {
            scenario.deliverTopology(3);
        }
        Interception requests = scenario.block(ofType(CatchUpRequest.class));
        isolation.remove();
        scenario.runUntil(requests::hasPackets);

        Interception topologies = scenario.block(ofType(Topology.class));
        Interception decisionsToB = scenario.block(decisions().and(sentTo(4, 5, 6, 7)));
        Interception decisionsToA = scenario.block(decisions().and(sentTo(2, 3)));
        Operation trade = scenario.awaitSuccess(scenario.append(1, TOKEN_A, TOKEN_B));
        Interception chunks = scenario.observe(ofType(CatchUpChunk.class));
        requests.release();
        scenario.runUntil(chunks::hasPackets);
        scenario.runFor(MILLISECOND);
        topologies.release();
        scenario.runFor(MILLISECOND);
        decisionsToA.remove();

        assertTradeSurvivesPartition(trade, decisionsToB, 4, 5, 6, 7);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rangeThatIsDroppedDuringAJournalReadSendsTheWholeOutcome(boolean isDroppedDuringRead) {
        NodeSet target = NodeSet.of(2, 3, 7);
        scenario.publish(Placement.Phase.LEARNING, target, ALL_NODES);
        scenario.awaitPhase(7);
        scenario.publish(Placement.Phase.JOINT, target, ALL_NODES);
        scenario.awaitPhase(2, 3, 7);

        Interception decisionsToB = scenario.block(decisions().and(sentTo(4, 5, 6)));
        Interception decisionsToA = scenario.block(decisions().and(sentTo(2, 3)));
        Operation trade = scenario.awaitSuccess(scenario.append(1, TOKEN_A, TOKEN_B));
        Interception fetches = scenario.block(sentTo(7)
                .and(packet ->
                        packet.payload() instanceof Fetch fetch && fetch.ids().isEmpty()));
        Interception probes = scenario.block(ofType(Probe.class).and(sentTo(3)));
        scenario.read(2, TOKEN_A);
        scenario.runUntil(fetches::hasPackets);
        probes.remove();
        decisionsToA.remove();
        Interception isolation = scenario.block(involving(3));
        fetches.release();
        scenario.runFor(isDroppedDuringRead ? 1 : 2 * MILLISECOND);
        scenario.publish(Placement.Phase.STABLE, NodeSet.of(1, 2, 3), ALL_NODES);
        scenario.runFor(2 * MILLISECOND);
        isolation.remove();

        assertTradeSurvivesPartition(trade, decisionsToB, 4, 5, 6);
    }

    /** Separates {@code nodeIdsOfB} from the other nodes for several barriers. */
    private void assertTradeSurvivesPartition(Operation trade, Interception decisionsToB, int... nodeIdsOfB) {
        Interception partition = scenario.block(
                packet -> sentBy(nodeIdsOfB).test(packet) != sentTo(nodeIdsOfB).test(packet));
        decisionsToB.remove();
        scenario.runFor(3 * SECOND);
        partition.remove();
        scenario.runFor(5 * SECOND);

        assertThat(scenario.readVersion(2, TOKEN_A)).isEqualTo(trade.getId());
        assertThat(scenario.readVersion(4, TOKEN_B)).isEqualTo(trade.getId());
        scenario.finish();
    }
}
