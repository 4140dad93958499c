package io.rondo.simulator.scenario;

import static io.rondo.simulator.scenario.Packets.ofType;
import static io.rondo.simulator.scenario.Scenario.MAX_INPUT_BYTES;
import static io.rondo.simulator.scenario.Scenario.TOKEN_A;
import static io.rondo.simulator.scenario.Scenario.TOKEN_B;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.message.CommandRows;
import io.rondo.protocol.message.ReadCommandRows;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.simulator.workload.Operation;
import io.rondo.simulator.workload.Statement;
import io.rondo.simulator.workload.Statement.Kind;
import io.rondo.simulator.workload.TestRows;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Node 1 coordinates batches that need undeclared rows of token B, on nodes 4 to 6. The final checks replay each command on all rows. */
class OnDemandReadScenarioTest {
    private final Scenario scenario = new Scenario(6, NodeSet.of(1, 2, 3), NodeSet.of(4, 5, 6));

    @ParameterizedTest
    @CsvSource({
        "POP, 0, 1000",
        "POP, 1, 1000",
        "POP, 0, 8",
        "POP, 1, 1",
        "FOLLOW, 0, 1000",
        "FOLLOW, 1, 2",
        "FOLLOW, 0, 1"
    })
    void batchReadsUndeclaredRowsOfAnotherReplicaSet(Kind kind, int direction, int sizeDivisor) {
        writeRows(MAX_INPUT_BYTES / sizeDivisor);
        Interception requests = scenario.observe(ofType(ReadCommandRows.class));

        submitBatch(kind, direction).forEach(scenario::awaitSuccess);

        assertThat(requests.getPayloads()).isNotEmpty();
        scenario.finish();
    }

    @Test
    void declaredRowsNeedNoFurtherRead() {
        writeRows(0);
        Interception requests = scenario.observe(ofType(ReadCommandRows.class));

        scenario.awaitSuccess(
                scenario.submit(1, Statement.createAppend(TOKEN_A), new Statement(Kind.POP, TOKEN_B, 1, 0)));

        assertThat(requests.getPayloads()).isEmpty();
        scenario.finish();
    }

    @Test
    void substituteFinishesAfterTheCoordinatorCrashesDuringARead() {
        writeRows(0);
        Interception replies = scenario.block(ofType(CommandRows.class));
        submitBatch(Kind.POP, 0);
        scenario.runUntil(() -> !replies.getPayloads().isEmpty());
        scenario.crash(1);
        scenario.healNetwork();

        assertThat(scenario.readWriter(4, TOKEN_B, 2)).isEqualTo(TestRows.NO_WRITER);
        scenario.restart(1);
        scenario.finish();
    }

    private void writeRows(int valueBytes) {
        for (int rowIndex = 1; rowIndex < TestRows.ROW_COUNT; rowIndex++) {
            scenario.awaitSuccess(scenario.submit(4, new Statement(Kind.PUT, TOKEN_B, rowIndex, valueBytes)));
        }
    }

    private List<Operation> submitBatch(Kind kind, int direction) {
        return Stream.generate(() ->
                        scenario.submit(1, Statement.createAppend(TOKEN_A), new Statement(kind, TOKEN_B, 1, direction)))
                .limit(8)
                .toList();
    }
}
