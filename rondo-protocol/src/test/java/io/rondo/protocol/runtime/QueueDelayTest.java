package io.rondo.protocol.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class QueueDelayTest {
    private final QueueDelay delay = new QueueDelay(500);

    @Test
    void peakIsThatOfTheSecondSlowestPeer() {
        delay.addPeerDelay(1, 400, 0);
        delay.addPeerDelay(1, 300, 0);
        assertThat(delay.getPeakMicros(0)).isZero();

        delay.addPeerDelay(2, 100, 0);
        assertThat(delay.getPeakMicros(0)).isEqualTo(100);
    }

    @Test
    void ownDelayIsCappedAndDecays() {
        delay.addOwnDelay(60_000, 0);

        assertThat(delay.getPeakMicros(0)).isEqualTo(500);
        assertThat(delay.getPeakMicros(1000)).isEqualTo(250);
        assertThat(delay.getPeakMicros(2000)).isZero();
    }
}
