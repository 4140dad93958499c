package io.rondo.server.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.api.ClientLoad;
import io.rondo.protocol.api.Health;
import org.junit.jupiter.api.Test;

class OpeningPolicyTest {
    private static final int INTERVAL_MILLIS = 50;

    private final OpeningPolicy policy = new OpeningPolicy();
    private ClientLoad peerLoad = new ClientLoad(7000, 2000, 200, true);
    private boolean isCatchingUp = true;
    private double compilerUtilization = 1.5;

    @Test
    void portOpensAfterTheCatchUpAndTheCompilation() {
        assertThat(opensWithin(5000)).isFalse();
        compilerUtilization = 0.1;
        assertThat(opensWithin(5000)).isFalse();
        isCatchingUp = false;
        compilerUtilization = 1;
        assertThat(opensWithin(5000)).isFalse();
        compilerUtilization = 0.1;
        assertThat(opensWithin(1000)).isTrue();
    }

    @Test
    void portOpensAtOnceWhenTheOtherReplicasAreNoMajority() {
        assertThat(opensWithin(5000)).isFalse();
        peerLoad = ClientLoad.NOT_SERVING;
        assertThat(opensWithin(INTERVAL_MILLIS)).isTrue();
    }

    @Test
    void portOpensAtOnceInAQuietCluster() {
        peerLoad = new ClientLoad(300, 2000, 200, true);
        assertThat(opensWithin(INTERVAL_MILLIS)).isTrue();
    }

    @Test
    void portOpensDuringALongCopy() {
        assertThat(opensWithin(30_000)).isTrue();
    }

    private boolean opensWithin(int durationMillis) {
        HealthSample sample = new HealthSample(
                1000 * INTERVAL_MILLIS,
                0,
                Health.GOOD,
                isCatchingUp,
                true,
                false,
                2,
                0.5,
                compilerUtilization,
                ClientLoad.NOT_SERVING,
                peerLoad);
        for (int index = 0; index < durationMillis / INTERVAL_MILLIS; index++) {
            if (policy.addSample(sample)) {
                return true;
            }
        }
        return false;
    }
}
