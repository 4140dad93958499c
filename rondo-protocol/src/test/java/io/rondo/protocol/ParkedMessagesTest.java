package io.rondo.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.message.PreAccept;
import io.rondo.protocol.runtime.Address;
import io.rondo.protocol.txn.Definition;
import io.rondo.protocol.txn.TxnId;
import java.util.List;
import org.junit.jupiter.api.Test;

class ParkedMessagesTest {
    @Test
    void onlyTheNewestLargeMessagesAreKept() {
        ParkedMessages parked = new ParkedMessages();
        Definition definition =
                new Definition(new TxnId(1, 1, 1), new long[1], new boolean[1], List.of(new byte[6_000_000]));

        for (int nodeId = 1; nodeId <= 100; nodeId++) {
            parked.addMessage(new Address(nodeId, 0), new PreAccept(definition, new long[0], 0));
        }

        assertThat(parked.removeAll()).map(entry -> entry.sender().nodeId()).containsExactly(99, 100);
    }
}
