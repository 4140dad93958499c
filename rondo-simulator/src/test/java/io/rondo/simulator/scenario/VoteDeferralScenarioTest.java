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

import io.rondo.protocol.host.Event;
import io.rondo.protocol.message.Accept;
import io.rondo.protocol.message.PreAccept;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.simulator.workload.Operation;
import java.util.List;
import org.junit.jupiter.api.Test;

class VoteDeferralScenarioTest {
    private final Scenario scenario = new Scenario(6, NodeSet.of(4, 5, 6), NodeSet.of(1, 2, 3));

    /** While a token is ahead of the clocks, a no vote and a new proposal both take its next microsecond. */
    @Test
    void voteDoesNotWaitForACommitOfTheSameMicrosecondThatWaitsForIt() {
        scenario.getMachine(5).setClockOffsetMicros(SECOND);
        scenario.awaitSuccess(scenario.append(5, TOKEN_A));
        scenario.getMachine(5).setClockOffsetMicros(0);
        scenario.block(ofType(PreAccept.class).and(sentBy(1)).and(sentTo(4)));
        scenario.block(ofType(Accept.class).and(sentTo(6)));
        Interception accepts = scenario.block(ofType(Accept.class));
        Operation first = scenario.append(1, TOKEN_A, TOKEN_B);
        scenario.runUntil(accepts::hasPackets);
        Operation second = scenario.append(4, TOKEN_A, TOKEN_A2);
        scenario.runFor(MILLISECOND / 4);

        accepts.release();
        scenario.runFor(5 * MILLISECOND);

        assertThat(scenario.getEventCount(Event.VOTE_DEFERRED)).isPositive();
        assertThat(List.of(first, second)).allMatch(Operation::isSuccessful);
        scenario.finish();
    }
}
