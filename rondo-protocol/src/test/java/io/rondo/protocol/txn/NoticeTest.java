package io.rondo.protocol.txn;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class NoticeTest {
    private static TxnId createId(int nodeId, int incarnation, long sequence) {
        return TxnId.create(100, nodeId, incarnation, 1, sequence);
    }

    @Test
    void disownsEachOlderIncarnationAboveItsOwnSurvivor() {
        Notice notice = new Notice(7, 4, List.of(createId(7, 1, 10), createId(7, 3, 50)));

        assertThat(notice.disowns(createId(7, 1, 10))).isFalse();
        assertThat(notice.disowns(createId(7, 1, 11))).isTrue();
        assertThat(notice.disowns(createId(7, 2, 1))).isTrue();
        assertThat(notice.disowns(createId(7, 3, 11))).isFalse();
        assertThat(notice.disowns(createId(7, 4, 99))).isFalse();
        assertThat(notice.disowns(createId(8, 1, 99))).isFalse();
    }
}
