package io.rondo.simulator.scenario;

import static io.rondo.simulator.scenario.Packets.sentTo;
import static io.rondo.simulator.scenario.Scenario.MILLISECOND;
import static io.rondo.simulator.scenario.Scenario.SECOND;
import static io.rondo.simulator.scenario.Scenario.TOKEN_A;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.simulator.core.SeededRandom;
import io.rondo.simulator.workload.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A range has lost node 3, and gets requests through 21 nodes that are no replicas, 60% of them on one token. Its two other replicas
 * are near their capacity. Requests time out after 3 s.
 */
class BusyReplicaPauseScenarioTest {
    private static final int COORDINATOR_COUNT = 21;
    private static final long REQUEST_INTERVAL_MICROS = 5 * MILLISECOND;

    private final Scenario scenario = Scenario.withThreeReplicas(3 + COORDINATOR_COUNT);
    private final SeededRandom random = new SeededRandom(1);

    private int requestCount;

    @BeforeEach
    void startLoad() {
        scenario.crash(3);
        IntStream.of(1, 2).forEach(nodeId -> scenario.getMachine(nodeId).setTaskMicros(1400));
        sendRequests(3 * SECOND);
    }

    @Test
    void replicasCarryTheLoadWithoutAPause() {
        sendRequests(15 * SECOND).forEach(scenario::awaitSuccess);
    }

    /** The overload would sustain itself if each repetition of a forwarded read started another read. */
    @Test
    void overloadEndsAfterAPause() {
        pauseReplicaUnderLoad(SECOND);
        sendRequests(6 * SECOND);

        sendRequests(5 * SECOND).forEach(scenario::awaitSuccess);
    }

    @Test
    void pauseFailsNoLaterRequest() {
        pauseReplicaUnderLoad(1500 * MILLISECOND);

        List<Operation> requests = sendRequests(5 * SECOND);

        requests.forEach(scenario::awaitAnswer);
        assertThat(requests).allMatch(Operation::isSuccessful);
    }

    private void pauseReplicaUnderLoad(long pauseMicros) {
        Interception pause = scenario.block(sentTo(1));
        sendRequests(pauseMicros);
        pause.release();
    }

    private List<Operation> sendRequests(long durationMicros) {
        List<Operation> requests = new ArrayList<>();
        while (requests.size() < durationMicros / REQUEST_INTERVAL_MICROS) {
            requestCount++;
            int nodeId = 4 + random.nextInt(COORDINATOR_COUNT);
            long token = random.nextInt(100) < 60 ? TOKEN_A : TOKEN_A + requestCount;
            requests.add(random.nextInt(100) < 60 ? scenario.read(nodeId, token) : scenario.append(nodeId, token));
            scenario.runFor(REQUEST_INTERVAL_MICROS);
        }
        return requests;
    }
}
