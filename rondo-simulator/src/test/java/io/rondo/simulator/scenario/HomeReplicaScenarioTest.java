package io.rondo.simulator.scenario;

import static io.rondo.simulator.scenario.Packets.ofType;
import static io.rondo.simulator.scenario.Packets.sentBy;
import static io.rondo.simulator.scenario.Packets.sentTo;
import static io.rondo.simulator.scenario.Scenario.MILLISECOND;
import static io.rondo.simulator.scenario.Scenario.TOKEN_A;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.host.Event;
import io.rondo.protocol.message.DelegatedRead;
import io.rondo.protocol.message.Message;
import io.rondo.protocol.message.Probe;
import io.rondo.protocol.message.Rows;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Replicas with full row caches leave the rows of a token to one of them. */
class HomeReplicaScenarioTest {
    private static final int HOME = 1 + Math.floorMod(TOKEN_A, 3);
    private static final int OTHER = HOME % 3 + 1;

    private final Scenario scenario = Scenario.withThreeReplicas(3);

    @BeforeEach
    void fillCaches() {
        scenario.awaitSuccess(scenario.append(OTHER, TOKEN_A));
        scenario.runFor(10 * MILLISECOND);
        for (int nodeId = 1; nodeId <= 3; nodeId++) {
            scenario.getMachine(nodeId).getDataDirectory().rowTables().forEach(table -> table.setCacheFull(true));
        }
    }

    @Test
    void readTakesOneRoundTrip() {
        Interception probes = scenario.observe(ofType(Probe.class));

        assertThat(scenario.readVersion(OTHER, TOKEN_A)).isOne();

        assertThat(scenario.getEventCount(Event.READ_DELEGATED)).isOne();
        assertThat(probes.hasPackets()).isFalse();
        scenario.finish();
    }

    @Test
    void homeThatMissedAWriteWaitsForIt() {
        Interception writes = scenario.block(sentTo(HOME).and(ofType(Message.ForTransaction.class)));
        scenario.awaitSuccess(scenario.append(OTHER, TOKEN_A));
        scenario.runFor(MILLISECOND);
        writes.remove();
        Interception delegations = scenario.observe(ofType(DelegatedRead.class));

        assertThat(scenario.readVersion(OTHER, TOKEN_A)).isEqualTo(2);

        assertThat(delegations.hasPackets()).isTrue();
        scenario.finish();
    }

    @Test
    void writeUsesTheRowsOfTheHome() {
        Interception rows = scenario.observe(ofType(Rows.class).and(sentTo(OTHER)));
        long earlyReadCount = scenario.getEventCount(Event.ROWS_READ_EARLY);

        scenario.awaitSuccess(scenario.append(OTHER, TOKEN_A));

        assertThat(rows.hasPackets()).isTrue();
        assertThat(scenario.getEventCount(Event.ROWS_READ_EARLY)).isEqualTo(earlyReadCount + 1);
        scenario.finish();
    }

    @Test
    void readStaysWithTheNearestRegion() {
        ContentionScenarioTest.delayPackets(scenario, _ -> true, 30 * MILLISECOND);
        ContentionScenarioTest.delayPackets(scenario, sentTo(HOME).or(sentBy(HOME)), 15 * MILLISECOND);
        // The lowest round trips cover up to 10 s.
        for (int index = 0; index < 60; index++) {
            scenario.awaitSuccess(scenario.append(OTHER, TOKEN_A));
            scenario.runFor(200 * MILLISECOND);
        }
        long startMicros = scenario.getNowMicros();

        assertThat(scenario.readVersion(OTHER, TOKEN_A)).isEqualTo(61);

        assertThat(scenario.getNowMicros() - startMicros).isLessThan(70 * MILLISECOND);
        scenario.finish();
    }

    @Test
    void noRequestNeedsTheHome() {
        scenario.block(ofType(DelegatedRead.class, Rows.class));
        long startMicros = scenario.getNowMicros();

        scenario.awaitSuccess(scenario.append(OTHER, TOKEN_A));
        assertThat(scenario.readVersion(OTHER, TOKEN_A)).isEqualTo(2);

        assertThat(scenario.getNowMicros() - startMicros).isLessThan(30 * MILLISECOND);
        scenario.finish();
    }
}
