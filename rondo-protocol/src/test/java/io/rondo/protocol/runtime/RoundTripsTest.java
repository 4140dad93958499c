package io.rondo.protocol.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.Settings;
import io.rondo.protocol.host.Network;
import io.rondo.protocol.message.Message;
import io.rondo.protocol.message.MessageCodec;
import io.rondo.protocol.message.Pong;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.protocol.ring.Shards;
import org.junit.jupiter.api.Test;

class RoundTripsTest {
    private static final Settings SETTINGS = Settings.createDefault();
    private static final Shards SHARDS = Shards.of(NodeSet.of(1, 2, 3), NodeSet.of(1, 2, 3));

    private final ManualClock clock = new ManualClock(10_000_000);
    private final Identity self = new Identity(new Address(1, 0), 1, 1);
    private final Scheduler scheduler = new Scheduler(clock);
    private final Peers peers = new Peers(self.getAddress(), SETTINGS, scheduler, new DiscardingNetwork(), _ -> true);
    private final RoundTrips roundTrips =
            new RoundTrips(self, SETTINGS, scheduler, peers, new FailureDetector(self, SETTINGS, scheduler, peers));

    private static final class DiscardingNetwork implements Network {
        @Override
        public void send(int nodeId, int loopIndex, Message message) {}

        @Override
        public int getMessageVersion(int nodeId) {
            return MessageCodec.VERSION;
        }
    }

    @Test
    void ignoresTheLatePongsOfAResumedVoter() {
        receivePongs(2, 1000, 50);
        receivePongs(3, 1000, 50);

        receivePongs(3, 5_000_000, 250);

        assertThat(roundTrips.getTimeoutMicros(SHARDS)).isEqualTo(SETTINGS.minRetryMicros());
        assertThat(roundTrips.isLagging(3, SHARDS)).isTrue();
        assertThat(roundTrips.selectNearest(SHARDS, SHARDS.getBit(2) | SHARDS.getBit(3)))
                .isEqualTo(2);
    }

    @Test
    void waitsForAVoterThatHasBecomeDistant() {
        receivePongs(2, 1000, 50);
        receivePongs(3, 1000, 50);

        for (int index = 0; index < 100; index++) {
            receivePongs(3, 80_000, 1);
            clock.nowMicros += 320_000;
        }

        assertThat(roundTrips.getTimeoutMicros(SHARDS)).isGreaterThan(80_000);
        assertThat(roundTrips.isLagging(3, SHARDS)).isFalse();
    }

    @Test
    void raisesTheTimeoutIfEveryVoterIsSlow() {
        receivePongs(2, 1000, 50);
        receivePongs(3, 1000, 50);

        receivePongs(2, 100_000, 10);
        receivePongs(3, 100_000, 10);

        assertThat(roundTrips.getTimeoutMicros(SHARDS)).isGreaterThan(100_000);
        assertThat(roundTrips.isLagging(3, SHARDS)).isFalse();
    }

    @Test
    void waitsForASlowVoterThatTheMajorityNeeds() {
        receivePongs(2, 1000, 50);
        receivePongs(3, 1000, 50);
        receivePongs(3, 100_000, 10);

        peers.onRequest(2, 1);
        clock.nowMicros += SETTINGS.requestTimeoutMicros();

        assertThat(roundTrips.getTimeoutMicros(SHARDS)).isGreaterThan(100_000);
    }

    /** The monotonic clock starts again at a reboot. */
    @Test
    void pongToAnEarlierRunDoesNotFreezeTheCredit() {
        for (int nodeId : new int[] {2, 3}) {
            peers.onPong(nodeId, new Pong(1000 * clock.nowMicros, 0, 0, 0, 0));
            receivePongs(nodeId, 1000, 1);
        }

        assertThat(new FlowControl(self, peers).isCongested(SHARDS)).isFalse();
    }

    private void receivePongs(int nodeId, long roundTripMicros, int count) {
        for (int index = 0; index < count; index++) {
            peers.onPong(nodeId, new Pong(clock.nowMicros - roundTripMicros, Pong.UNLIMITED_CREDIT, 0, 0, 0));
        }
    }
}
