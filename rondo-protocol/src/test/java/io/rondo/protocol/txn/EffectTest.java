package io.rondo.protocol.txn;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.message.Apply;
import io.rondo.protocol.message.StoreOutcome;
import io.rondo.protocol.row.Write;
import io.rondo.protocol.runtime.TransferThrottle;
import java.util.List;
import org.junit.jupiter.api.Test;

final class EffectTest {
    @Test
    void sizeOfAnOutcomeIncludesItsChanges() {
        TxnId id = TxnId.create(1, 1, 1, 1, 0);
        Effect effect = new Effect(7, Timestamp.ZERO, List.of(new Write.Delete(new byte[10])), new byte[1000]);

        assertThat(new StoreOutcome(id, 1, new long[] {7}, List.of(effect), List.of()).countBytes())
                .isEqualTo(1010);
        assertThat(TransferThrottle.countBytes(new Apply(new TokenOutcome(id, 1, effect, List.of()))))
                .isEqualTo(1010);
    }
}
