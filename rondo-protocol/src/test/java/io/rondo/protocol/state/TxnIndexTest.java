package io.rondo.protocol.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.txn.TxnId;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TxnIndexTest {
    @Test
    void distinguishesTransactionsWithEqualFingerprints() {
        TxnIndex index = new TxnIndex();
        List<TxnState> txns = LongStream.rangeClosed(1, 3)
                .mapToObj(origin -> new TxnState(new TxnId(1, origin, HashCommon.murmurHash3(origin))))
                .toList();
        txns.forEach(index::add);

        index.remove(txns.get(1));

        assertThat(txns.stream().map(txn -> index.find(txn.id))).containsExactly(txns.get(0), null, txns.get(2));
        assertThat(index.size()).isEqualTo(2);
    }
}
