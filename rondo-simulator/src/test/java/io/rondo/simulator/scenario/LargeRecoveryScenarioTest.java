package io.rondo.simulator.scenario;

import static io.rondo.simulator.scenario.Packets.ofType;
import static io.rondo.simulator.scenario.Scenario.MILLISECOND;
import static io.rondo.simulator.scenario.Scenario.SECOND;
import static io.rondo.simulator.scenario.Scenario.TOKEN_A;
import static io.rondo.simulator.scenario.Scenario.TOKEN_B;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.message.Accepted;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.simulator.workload.Statement;
import org.junit.jupiter.api.Test;

/** Recoveries whose messages hold a large definition or outcome. */
class LargeRecoveryScenarioTest {
    private static final int ROW_BYTES = 4_000_000;

    /** One from each replica of the anchor to each of the buyer. The same crash causes about 20 if the transaction has no anchor. */
    private static final int MAX_COPY_COUNT = 9;

    private final Scenario scenario = new Scenario(7, NodeSet.of(1, 2, 3), NodeSet.of(4, 5, 6));

    /** A copy takes 1.2 s, as one of 15 MB does at 100 Mbit/s. */
    @Test
    void largeOutcomeOfAnAnchorIsCopiedFewTimesAfterACrash() {
        scenario.refuseForwardedCommands();
        for (int index = 1; index <= 20; index++) {
            scenario.awaitSuccess(scenario.append(7, TOKEN_A, TOKEN_B + index));
        }
        scenario.runFor(10 * MILLISECOND);
        Interception acceptances = scenario.block(ofType(Accepted.class));
        scenario.submit(7, Statement.createAppend(TOKEN_A), new Statement(Statement.Kind.PUT, TOKEN_B, 2, ROW_BYTES));
        scenario.runUntil(() -> acceptances.getPayloads().size() >= 3);
        BandwidthLimit links = new BandwidthLimit(scenario, ROW_BYTES * 10L / 12);

        scenario.crash(7);
        acceptances.remove();
        for (int index = 0; index < 10; index++) {
            scenario.read(1 + index % 3, TOKEN_A);
            scenario.read(4 + index % 3, TOKEN_B);
            scenario.runFor(SECOND);
        }

        assertThat(links.getByteCount() / ROW_BYTES).isLessThanOrEqualTo(MAX_COPY_COUNT);
    }
}
