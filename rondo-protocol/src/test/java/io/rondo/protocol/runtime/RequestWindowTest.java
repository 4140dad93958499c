package io.rondo.protocol.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RequestWindowTest {
    private static final long OVERDUE_MICROS = 500_000;
    private static final int MAX_CAPACITY = 1024;

    private int memberCount = 100;
    private final RequestWindow window = new RequestWindow(MAX_CAPACITY, OVERDUE_MICROS, () -> memberCount);
    private long nowMicros;

    @Test
    void capacityHalvesForEachSlowRoundTripAndReturnsAfterFastOnes() {
        assertThat(runRoundTrip(OVERDUE_MICROS / 2)).isEqualTo(MAX_CAPACITY);
        assertThat(runRoundTrip(OVERDUE_MICROS / 2)).isEqualTo(MAX_CAPACITY / 2);
        for (int round = 0; round < 8; round++) {
            runRoundTrip(OVERDUE_MICROS / 2);
        }
        IntStream.range(0, RequestWindow.MIN_CAPACITY).forEach(_ -> window.addRequest());
        assertThat(window.isFull(nowMicros, true)).isFalse();
        assertThat(runRoundTrip(1_000)).isZero();
        for (int round = 0; round < 6; round++) {
            runRoundTrip(1_000);
        }
        assertThat(runRoundTrip(1_000)).isEqualTo(MAX_CAPACITY);
    }

    @Test
    void capacityInASmallClusterStaysAtTheShareOfOneNode() {
        memberCount = 8;
        for (int round = 0; round < 10; round++) {
            runRoundTrip(OVERDUE_MICROS / 2);
        }
        assertThat(runRoundTrip(OVERDUE_MICROS / 2)).isEqualTo(64);
    }

    @Test
    void overduePingClosesTheWindowUntilALaterOneIsAnswered() {
        window.addPing(0);
        assertThat(window.isFull(OVERDUE_MICROS, false)).isFalse();
        window.addPing(OVERDUE_MICROS);
        assertThat(window.isFull(OVERDUE_MICROS + 1, false)).isTrue();
        window.acknowledgePing(OVERDUE_MICROS, OVERDUE_MICROS + 1);
        assertThat(window.isFull(OVERDUE_MICROS + 1, false)).isFalse();
    }

    /** Fills the window, acknowledges it after {@code roundTripMicros}, and returns the number of requests. */
    private int runRoundTrip(long roundTripMicros) {
        int requestCount = 0;
        for (; !window.isFull(nowMicros, false); requestCount++) {
            window.addRequest();
        }
        window.addPing(nowMicros);
        window.acknowledgePing(nowMicros, nowMicros + roundTripMicros);
        nowMicros += roundTripMicros;
        return requestCount;
    }
}
