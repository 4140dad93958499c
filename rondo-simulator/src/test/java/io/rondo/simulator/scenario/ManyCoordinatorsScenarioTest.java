package io.rondo.simulator.scenario;

import static io.rondo.simulator.scenario.Packets.ofType;
import static io.rondo.simulator.scenario.Packets.sentTo;
import static io.rondo.simulator.scenario.Scenario.MILLISECOND;
import static io.rondo.simulator.scenario.Scenario.SECOND;
import static io.rondo.simulator.scenario.Scenario.TOKEN_A;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.message.Promise;
import io.rondo.protocol.message.Rows;
import io.rondo.protocol.message.Vote;
import io.rondo.simulator.workload.Operation;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Nodes that are no replicas write one token. The replicas must execute that chain without a round trip for each link. */
class ManyCoordinatorsScenarioTest {
    private static final int COORDINATOR_COUNT = 30;

    private final Scenario scenario = Scenario.withThreeReplicas(4 + COORDINATOR_COUNT);

    @Test
    void chainOfLargeBatchesNeedsNoRowsAtItsCoordinators() {
        scenario.block(ofType(Rows.class));

        List<Operation> writes = writeThroughEachCoordinator(30);
        scenario.runFor(10 * MILLISECOND);

        assertThat(writes).allMatch(Operation::isSuccessful);
    }

    @Test
    void chainThatOutlivedItsRequestsNeedsNoRowsAtItsCoordinators() {
        scenario.blockProposalReports();
        scenario.block(ofType(Rows.class));
        scenario.block(ofType(Vote.class).and(sentTo(4)));
        Interception promises = scenario.block(ofType(Promise.class));
        scenario.append(4, TOKEN_A);
        scenario.runFor(MILLISECOND);
        writeThroughEachCoordinator(1);
        scenario.runFor(4 * SECOND);

        promises.remove();

        assertThat(scenario.readVersion(1, TOKEN_A)).isPositive();
        scenario.finish();
    }

    private List<Operation> writeThroughEachCoordinator(int commandCount) {
        return IntStream.range(0, COORDINATOR_COUNT * commandCount)
                .mapToObj(index -> scenario.append(5 + index / commandCount, TOKEN_A))
                .toList();
    }
}
