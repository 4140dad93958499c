package io.rondo.protocol.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.txn.Bound;
import io.rondo.protocol.txn.TxnId;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AppliedLogTest {
    private final AppliedLog log = new AppliedLog();

    @Test
    void findsExactlyTheUnevictedTransactions() {
        for (int sequence = 1; sequence <= 1000; sequence++) {
            log.append(createTxn(sequence));
            assertThat(log.find(createTxn(sequence).id(), sequence % 3)).isEqualTo(createTxn(sequence));
        }
        log.evictBelow(Bound.of(900, Map.of(1L, 100L)), (_, _) -> {});

        for (int sequence = 1; sequence <= 1001; sequence++) {
            AppliedTxn txn = createTxn(sequence);
            assertThat(log.contains(txn.id(), txn.token()))
                    .isEqualTo(sequence <= 1000 && txn.micros() >= (txn.token() == 1 ? 100 : 900));
            assertThat(log.contains(txn.id(), txn.token() + 1)).isFalse();
        }
    }

    @Test
    void digestDependsOnTheSetWithinItsBoundsAndNotOnTheOrder() {
        AppliedLog other = new AppliedLog();
        IntStream.of(1, 2, 3, 4).forEach(sequence -> log.append(createTxn(sequence)));
        IntStream.of(5, 3, 2).forEach(sequence -> other.append(createTxn(sequence)));

        assertThat(log.computeDigest(2, 4)).isEqualTo(other.computeDigest(2, 4));
        assertThat(log.computeDigest(1, 4)).isNotEqualTo(other.computeDigest(1, 4));
        assertThat(log.computeDigest(2, 6)).isNotEqualTo(other.computeDigest(2, 6));
    }

    private static AppliedTxn createTxn(long sequence) {
        return new AppliedTxn(
                TxnId.create(sequence, 1, 1, 1, sequence),
                sequence % 3,
                sequence + 5,
                10 * sequence,
                ReplicaState.NO_POSITION);
    }
}
