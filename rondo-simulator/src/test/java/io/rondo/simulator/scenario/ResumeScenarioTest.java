package io.rondo.simulator.scenario;

import static io.rondo.simulator.scenario.Packets.ofType;
import static io.rondo.simulator.scenario.Packets.sentBy;
import static io.rondo.simulator.scenario.Packets.sentTo;
import static io.rondo.simulator.scenario.Scenario.MILLISECOND;
import static io.rondo.simulator.scenario.Scenario.SECOND;
import static io.rondo.simulator.scenario.Scenario.TOKEN_A;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.message.Pong;
import io.rondo.protocol.message.PreAccept;
import io.rondo.simulator.workload.Operation;
import org.junit.jupiter.api.Test;

/** Node 3 resumes after a pause with a client's write in its queue. */
class ResumeScenarioTest {
    private final Scenario scenario = Scenario.withThreeReplicas(3);

    @Test
    void resumedNodeProposesOnlyAfterItsPeersBacklog() {
        Interception backlog = scenario.block(sentTo(3));
        Interception proposals = scenario.observe(sentBy(3).and(ofType(PreAccept.class)));
        Operation write = appendDuringPause();
        scenario.runFor(100 * MILLISECOND);
        assertThat(proposals.hasPackets()).isFalse();
        backlog.release();
        scenario.runFor(50 * MILLISECOND);
        assertThat(proposals.hasPackets()).isTrue();
        scenario.awaitSuccess(write);
        scenario.finish();
    }

    @Test
    void lostPongsDelayProposalsForLimitedTime() {
        scenario.block(sentTo(3).and(ofType(Pong.class)));
        scenario.awaitSuccess(scenario.append(1, TOKEN_A));
        Operation write = appendDuringPause();
        while (!write.isAnswered()) {
            // The replies to these reads keep the peers unsuspected.
            scenario.read(3, TOKEN_A);
            scenario.runFor(10 * MILLISECOND);
        }
        scenario.awaitSuccess(write);
        scenario.finish();
    }

    private Operation appendDuringPause() {
        scenario.getMachine(3).getProcess().pause();
        Operation write = scenario.append(3, TOKEN_A);
        scenario.runFor(2 * SECOND);
        scenario.getMachine(3).getProcess().resume();
        return write;
    }
}
