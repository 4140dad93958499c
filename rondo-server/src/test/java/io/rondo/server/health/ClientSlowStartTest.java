package io.rondo.server.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.api.ClientLoad;
import io.rondo.protocol.api.Health;
import io.rondo.testing.KnownBug;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ClientSlowStartTest {
    private static final int INTERVAL_MICROS = 50_000;
    private static final int PEER_LATENCY_MICROS = 2000;
    private static final int COLD_LATENCY_MICROS = 20_000;
    private static final int OVERLOAD_LATENCY_MICROS = 200_000;

    private final ClientSlowStart slowStart = new ClientSlowStart();
    private int offeredPerSecond = 32_000;
    private int connectionCount = 8;

    @BeforeEach
    void restartNode() {
        slowStart.restart();
    }

    @Test
    void fastNodeHasItsWholeShareAtOnce() {
        assertThat(runLoad(PEER_LATENCY_MICROS, 1)).isEqualTo(offeredPerSecond);
        assertThat(slowStart.isActive()).isFalse();
    }

    @Test
    void limitEndsWithinSecondsOfTheOverload() {
        assertThat(runLoad(OVERLOAD_LATENCY_MICROS, 3)).isLessThan(offeredPerSecond / 2);
        assertThat(runLoad(COLD_LATENCY_MICROS, 3)).isEqualTo(offeredPerSecond);
        assertThat(slowStart.isActive()).isFalse();
    }

    @Test
    void slowNodeGetsASmallShareThatGrowsToTheWhole() {
        assertThat(runLoad(OVERLOAD_LATENCY_MICROS, 10)).isBetween(800L, 1200L);
        assertThat(runLoad(OVERLOAD_LATENCY_MICROS, 20)).isBetween(6500L, 9000L);
        runLoad(OVERLOAD_LATENCY_MICROS, 30);
        assertThat(slowStart.getLimit()).isInfinite();
    }

    @Test
    void limitAlsoHoldsForManyConnectionsWithFewRequests() {
        connectionCount = 10_000;
        assertThat(runLoad(OVERLOAD_LATENCY_MICROS, 3)).isLessThan(offeredPerSecond / 3);
    }

    @Test
    void nothingIsRefusedWhileTheOtherReplicasHaveFewRequests() {
        offeredPerSecond = 4000;
        runLoad(OVERLOAD_LATENCY_MICROS, 1);
        assertThat(slowStart.getLimit()).isInfinite();

        offeredPerSecond = 32_000;
        assertThat(runLoad(OVERLOAD_LATENCY_MICROS, 1))
                .as("a later load, as on a new cluster")
                .isEqualTo(offeredPerSecond);
    }

    /** A client that names its coordinator cannot send a refused request elsewhere. */
    @Test
    void coldNodeThatCarriesItsLoadRefusesNothing() {
        ClientLoad load = new ClientLoad(2000, COLD_LATENCY_MICROS, 0, true);
        ClientLoad peerLoad = new ClientLoad(offeredPerSecond, PEER_LATENCY_MICROS, 0, true);
        do {
            slowStart.addSample(createSample(load, peerLoad), false);
            assertThat(slowStart.getLimit()).isInfinite();
        } while (slowStart.isActive());
    }

    /** The light client has four requests in flight. */
    @Test
    void overloadByBusyConnectionsRefusesNoLightClient() {
        runLoad(OVERLOAD_LATENCY_MICROS, 5);
        assertThat(slowStart.getLimit()).isFinite().isGreaterThanOrEqualTo(4);
    }

    @Test
    void overloadByManyConnectionsRefusesNoLightClient() {
        connectionCount = 10_000;
        runLoad(OVERLOAD_LATENCY_MICROS, 5);
        KnownBug.expectFailure("K22", () -> assertThat(slowStart.getLimit()).isGreaterThanOrEqualTo(4));
    }

    private static HealthSample createSample(ClientLoad load, ClientLoad peerLoad) {
        return new HealthSample(INTERVAL_MICROS, 0, Health.GOOD, false, true, false, 2, 0.5, load, peerLoad);
    }

    /** Returns the last admitted rate, which follows from the limit by Little's law. */
    private long runLoad(int latencyMicros, int durationSeconds) {
        long admittedPerSecond = 0;
        for (int index = 0; index < durationSeconds * 1_000_000 / INTERVAL_MICROS; index++) {
            admittedPerSecond =
                    (long) Math.min(offeredPerSecond, connectionCount * slowStart.getLimit() * 1e6 / latencyMicros);
            ClientLoad load = new ClientLoad(admittedPerSecond, latencyMicros, 0, true);
            ClientLoad peerLoad = new ClientLoad(offeredPerSecond, PEER_LATENCY_MICROS, 0, true);
            slowStart.addSample(createSample(load, peerLoad), admittedPerSecond < offeredPerSecond);
        }
        return admittedPerSecond;
    }
}
