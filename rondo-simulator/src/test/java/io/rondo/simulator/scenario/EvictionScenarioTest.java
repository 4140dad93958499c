package io.rondo.simulator.scenario;

import static io.rondo.simulator.scenario.Packets.involving;
import static io.rondo.simulator.scenario.Packets.ofType;
import static io.rondo.simulator.scenario.Packets.sentBy;
import static io.rondo.simulator.scenario.Packets.sentTo;
import static io.rondo.simulator.scenario.Scenario.MILLISECOND;
import static io.rondo.simulator.scenario.Scenario.SECOND;
import static io.rondo.simulator.scenario.Scenario.TOKEN_A;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.message.Accept;
import io.rondo.protocol.message.Apply;
import io.rondo.protocol.message.CatchUpRequest;
import io.rondo.protocol.message.Commit;
import io.rondo.protocol.message.Eviction;
import io.rondo.protocol.message.PreAccept;
import io.rondo.protocol.message.Progress;
import io.rondo.protocol.message.Vote;
import org.junit.jupiter.api.Test;

class EvictionScenarioTest {
    private final Scenario scenario = Scenario.withThreeReplicas(6);

    @Test
    void laggingReplicaKeepsWhatMayCommitAboveTheWatermark() {
        acceptWriteFarAboveItsProposal();

        Interception requests = scenario.observe(sentBy(2).and(ofType(CatchUpRequest.class)));
        Interception evictions = scenario.observe(sentTo(2).and(ofType(Eviction.class)));
        scenario.runUntil(() -> requests.hasPackets() && evictions.hasPackets());
        scenario.runFor(MILLISECOND);

        scenario.block(involving(1).or(involving(3)));
        Interception votes = scenario.observe(sentBy(2).and(sentTo(6)).and(ofType(Vote.class)));
        scenario.append(6, TOKEN_A);
        scenario.runUntil(votes::hasPackets);
        assertThat(scenario.getEngine(2).getTransactionCount()).isEqualTo(2);
        scenario.finish();
    }

    @Test
    void laggingReplicaEvictsWhatWasDecided() {
        makeThirdReplicaLag();
        scenario.block(ofType(Eviction.class));
        assertThirdReplicaEvictsWritesDurably();
    }

    @Test
    void laggingReplicaEvictsVotesWhoseDecisionsItMissed() {
        makeThirdReplicaLag();
        scenario.block(sentTo(3).and(ofType(Commit.class, Apply.class)));
        assertThirdReplicaEvictsWritesDurably();
    }

    private void acceptWriteFarAboveItsProposal() {
        // Node 1 alone witnesses a high timestamp, so nodes 1 and 2 accept the next write far above its proposal.
        scenario.getMachine(4).setClockOffsetMicros(20 * SECOND);
        scenario.block(sentBy(4).and(sentTo(2, 3)));
        scenario.append(4, TOKEN_A);
        scenario.runFor(MILLISECOND);
        scenario.crash(4);
        scenario.block(sentTo(2)
                .and(sentBy(1, 3))
                .and(ofType(Progress.class, Eviction.class).negate()));
        scenario.block(sentTo(2)
                .and(sentBy(5))
                .and(ofType(PreAccept.class, Accept.class).negate()));
        Interception delay = scenario.block(sentBy(5).and(sentTo(3)));
        scenario.append(5, TOKEN_A);
        scenario.runFor(40 * MILLISECOND);
        delay.remove();
        assertThat(scenario.getEngine(2).getTransactionCount()).isOne();
    }

    private void makeThirdReplicaLag() {
        scenario.crash(3);
        scenario.awaitSuccess(scenario.append(1, TOKEN_A));
        scenario.runFor(3 * SECOND);
        scenario.block(ofType(CatchUpRequest.class));
        scenario.restart(3);
        scenario.runFor(SECOND);
    }

    private void assertThirdReplicaEvictsWritesDurably() {
        for (int index = 0; index < 10; index++) {
            scenario.awaitSuccess(scenario.append(1, TOKEN_A));
        }
        scenario.runFor(5 * SECOND);
        assertThat(scenario.getEngine(3).getTransactionCount()).isZero();

        scenario.block(involving(3));
        scenario.restart(3);
        assertThat(scenario.getEngine(3).getTransactionCount()).isZero();
        scenario.finish();
    }
}
