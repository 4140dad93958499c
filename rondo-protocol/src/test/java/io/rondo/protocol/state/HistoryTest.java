package io.rondo.protocol.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HistoryTest {
    @Test
    void forgettingRecordRaisesFloorAboveItsTimestamp() {
        History history = new History();
        history.add(10, 500, 0);
        history.add(20, 100, 0);
        history.add(30, 700, 0);

        history.forgetRecordsBelow(200, false);

        assertThat(history.getFloorMicros()).isEqualTo(21);
        assertThat(history.getOldestPosition()).isEqualTo(700);
        assertThat(history.getPositionsFrom(21).toLongArray()).containsExactly(700);
    }
}
