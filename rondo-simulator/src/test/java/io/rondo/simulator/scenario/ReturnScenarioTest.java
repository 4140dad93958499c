package io.rondo.simulator.scenario;

import static io.rondo.simulator.scenario.Scenario.MILLISECOND;
import static io.rondo.simulator.scenario.Scenario.SECOND;
import static io.rondo.simulator.scenario.Scenario.TOKEN_A;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.api.ClientLoad;
import io.rondo.protocol.message.Apply;
import io.rondo.protocol.message.BarrierResult;
import io.rondo.protocol.message.CatchUpRequest;
import io.rondo.protocol.message.Eviction;
import io.rondo.protocol.message.Fetch;
import io.rondo.protocol.message.NoticeStored;
import io.rondo.protocol.message.Probe;
import io.rondo.protocol.message.Progress;
import io.rondo.protocol.ring.NodeSet;
import java.util.Collections;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a returning replica costs the others. */
class ReturnScenarioTest {
    private static final int RANGE_COUNT = 8;

    @Test
    void replicaBehindTheWatermarkIsSentNoOutcomesThatItCannotApply() {
        Scenario scenario = Scenario.withThreeReplicas(3);
        scenario.crash(3);
        scenario.awaitSuccess(scenario.append(1, TOKEN_A));
        scenario.runFor(5 * SECOND);
        IntStream.range(0, 20).forEach(_ -> scenario.awaitSuccess(scenario.append(1, TOKEN_A)));
        Interception watermarks = scenario.block(Packets.sentTo(3)
                .and(Packets.ofType(NoticeStored.class, Progress.class, Eviction.class, BarrierResult.class)));
        scenario.restart(3);
        Interception fetches = scenario.observe(Packets.ofType(Fetch.class));
        Interception outcomes = scenario.observe(Packets.sentTo(3).and(Packets.ofType(Apply.class)));

        scenario.awaitSuccess(scenario.append(1, TOKEN_A));
        scenario.runUntil(fetches::hasPackets);
        scenario.runFor(10 * MILLISECOND);

        assertThat(outcomes.getPayloads()).hasSize(1);
        watermarks.release();
        scenario.finish();
    }

    @Test
    void loadedReplicaCopiesTwoRangesAtATimeUntilAMajorityNeedsIt() {
        Scenario scenario = new Scenario(
                3,
                Collections.nCopies(RANGE_COUNT, NodeSet.of(1, 2, 3)),
                Scenario.createSettings(Long.MAX_VALUE, 1L << 30));
        scenario.crash(3);
        writeToEachRange(scenario, 1);
        scenario.runFor(5 * SECOND);
        Interception requests = scenario.block(Packets.ofType(CatchUpRequest.class));
        scenario.block(Packets.ofType(BarrierResult.class));
        scenario.restart(3);
        writeToEachRange(scenario, 140);
        scenario.runFor(4 * SECOND);

        assertThat(countActiveCopies(scenario, requests)).isEqualTo(2);
        scenario.crash(2);
        scenario.runFor(2 * SECOND);
        assertThat(countActiveCopies(scenario, requests)).isGreaterThan(RANGE_COUNT / 2);
    }

    @Test
    void readsAvoidAReplicaThatServesNoClients() {
        Scenario scenario = Scenario.withThreeReplicas(3);
        readWhileNode2ServesNoClients(scenario);
        Interception probes = scenario.observe(Packets.ofType(Probe.class).and(Packets.sentTo(2)));

        readWhileNode2ServesNoClients(scenario);

        assertThat(probes.getPayloads()).isEmpty();
        scenario.crash(3);
        scenario.awaitSuccess(scenario.read(1, TOKEN_A));
    }

    private static void readWhileNode2ServesNoClients(Scenario scenario) {
        for (int index = 0; index < 20; index++) {
            scenario.getEngine(2).assessHealth(ClientLoad.NOT_SERVING);
            scenario.getEngine(3).assessHealth(new ClientLoad(1000, 1000, 100, true));
            scenario.awaitSuccess(scenario.append(1, TOKEN_A));
            scenario.awaitSuccess(scenario.read(1, TOKEN_A));
            scenario.runFor(10 * MILLISECOND);
        }
    }

    private static void writeToEachRange(Scenario scenario, int writeCount) {
        for (int index = 0; index < writeCount * RANGE_COUNT; index++) {
            scenario.awaitSuccess(scenario.append(1, ((long) (index % RANGE_COUNT) << 61) + 1000 + index));
        }
    }

    /** A session repeats its request while that is unanswered. */
    private static long countActiveCopies(Scenario scenario, Interception requests) {
        int earlierCount = requests.getPayloads().size();
        scenario.runFor(600 * MILLISECOND);
        return requests.getPayloads().stream()
                .skip(earlierCount)
                .map(request -> ((CatchUpRequest) request).sessionId())
                .distinct()
                .count();
    }
}
