package io.rondo.protocol.state;

import io.rondo.protocol.runtime.Address;
import io.rondo.protocol.txn.TxnId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * For each coordinating event loop, the latest transaction on which this engine has promised a recovery ballot. Unlike the
 * promises, this outlasts eviction, and it orders transactions by their sequences, so it depends on no clock.
 */
final class RecoveryBounds {
    private final Map<Address, TxnId> latestByCoordinator = new LinkedHashMap<>();

    void add(TxnId id) {
        if (!mayContain(id)) {
            latestByCoordinator.put(Address.ofCoordinator(id), id);
        }
    }

    boolean mayContain(TxnId id) {
        TxnId latest = latestByCoordinator.get(Address.ofCoordinator(id));
        return latest != null
                && (id.getIncarnation() == latest.getIncarnation()
                        ? id.getSerial() <= latest.getSerial()
                        : id.getIncarnation() < latest.getIncarnation());
    }

    List<TxnId> toList() {
        return List.copyOf(latestByCoordinator.values());
    }
}
