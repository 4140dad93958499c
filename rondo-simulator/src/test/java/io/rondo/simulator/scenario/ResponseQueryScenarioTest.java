package io.rondo.simulator.scenario;

import static io.rondo.simulator.scenario.Packets.ofType;
import static io.rondo.simulator.scenario.Scenario.MILLISECOND;
import static io.rondo.simulator.scenario.Scenario.TOKEN_A;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.api.WriteOrigin;
import io.rondo.protocol.api.WriteOrigin.ResponseStatus;
import io.rondo.protocol.message.ResponseReport;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Node 4 replicates nothing, but its clients can have written to any token. */
class ResponseQueryScenarioTest {
    private static final WriteOrigin ORIGIN = new WriteOrigin(4, 1, -7, Long.MAX_VALUE);

    private final Scenario scenario = Scenario.withThreeReplicas(4);
    private final List<ResponseStatus> statuses = new ArrayList<>();

    ResponseQueryScenarioTest() {
        scenario.getEngine(4)
                .getResponseQueries()
                .setSource((origin, callback) ->
                        callback.accept(origin.equals(ORIGIN) ? ResponseStatus.RECEIVED : ResponseStatus.SENT));
    }

    @Test
    void witnessAnswersThroughItsEngine() {
        sendQuery();

        assertThat(statuses).containsExactly(ResponseStatus.RECEIVED);
    }

    @Test
    void reportAfterTheTimeoutIsIgnored() {
        Interception reports = scenario.block(ofType(ResponseReport.class));
        sendQuery();
        reports.release();
        scenario.runFor(10 * MILLISECOND);

        assertThat(statuses).containsExactly(ResponseStatus.UNREACHABLE);
    }

    private void sendQuery() {
        scenario.getEngine(1).getResponseQueries().fetchStatus(TOKEN_A, ORIGIN, statuses::add);
        scenario.awaitSuccess(scenario.append(1, TOKEN_A));
        scenario.runFor(500 * MILLISECOND);
    }
}
