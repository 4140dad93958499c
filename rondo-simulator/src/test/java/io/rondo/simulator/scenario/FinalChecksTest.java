package io.rondo.simulator.scenario;

import static io.rondo.simulator.Violations.assertViolation;
import static io.rondo.simulator.scenario.Packets.ofType;
import static io.rondo.simulator.scenario.Scenario.MILLISECOND;
import static io.rondo.simulator.scenario.Scenario.SECOND;
import static io.rondo.simulator.scenario.Scenario.TOKEN_A;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.message.BarrierResult;
import io.rondo.protocol.message.PreAccept;
import io.rondo.simulator.cluster.SimulatedNetwork;
import io.rondo.simulator.core.Invariant;
import io.rondo.simulator.run.FinalChecks;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Shows that each of the final checks can fail. */
class FinalChecksTest {
    /** At one every 5 s, the late copies of a request outlast the timeout of the check. */
    private static final int COPY_COUNT = 100;

    private final Scenario scenario = Scenario.withThreeReplicas(3);
    private final FinalChecks checks = scenario.getFinalChecks();

    @Test
    void progressFailsWithoutMajority() {
        scenario.crash(2);
        scenario.crash(3);
        assertViolation(Invariant.PROGRESS, checks::checkProgress);
    }

    @Test
    void singleCallbackFailsWithoutAnswer() {
        scenario.getMachine(1).getProcess().pause();
        scenario.read(1, TOKEN_A);
        assertViolation(Invariant.SINGLE_CALLBACK, checks::checkHealedCluster);
    }

    @Test
    void quiescenceFailsWithoutBarriers() {
        scenario.block(ofType(BarrierResult.class));
        scenario.append(1, TOKEN_A);
        assertViolation(Invariant.QUIESCENCE, checks::checkHealedCluster);
    }

    @Test
    void quiescenceDeliversDelayedPacketsFirst() {
        SimulatedNetwork network = scenario.getNetwork();
        Interception requests = scenario.observe(ofType(PreAccept.class));
        scenario.awaitSuccess(scenario.append(1, TOKEN_A));
        AtomicInteger deliveredCount = new AtomicInteger();
        for (int index = 1; index <= COPY_COUNT; index++) {
            network.delay(5 * SECOND * index, () -> {
                requests.release();
                deliveredCount.incrementAndGet();
            });
        }
        checks.checkHealedCluster();
        assertThat(deliveredCount).hasValue(COPY_COUNT);
    }

    @Test
    void convergenceFailsWithLostRow() {
        scenario.awaitSuccess(scenario.append(1, TOKEN_A));
        checks.checkHealedCluster();
        deleteLastRow();
        assertViolation(Invariant.CONVERGENCE, checks::checkHealedCluster);
    }

    @Test
    void completionFailsWithLostRow() {
        scenario.awaitSuccess(scenario.append(1, TOKEN_A));
        scenario.runFor(MILLISECOND);
        deleteLastRow();
        assertViolation(Invariant.ROW_LABELS, checks::checkHealedCluster);
    }

    @Test
    void boundedResourcesFailsWithRetainedSegments() {
        IntStream.range(0, 20)
                .forEach(index ->
                        scenario.getMachine(1).getDataDirectory().journal().createFile("extra" + index, 1));
        assertViolation(Invariant.BOUNDED_RESOURCES, checks::checkHealedCluster);
    }

    private void deleteLastRow() {
        scenario.getMachine(2)
                .getDataDirectory()
                .rowTables()
                .getFirst()
                .getRows()
                .pollLastEntry();
    }
}
