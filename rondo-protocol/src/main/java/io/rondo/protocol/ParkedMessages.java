package io.rondo.protocol;

import io.rondo.protocol.message.Message;
import io.rondo.protocol.runtime.Address;
import io.rondo.protocol.runtime.TransferThrottle;
import java.util.ArrayDeque;
import java.util.List;

/** Messages that name an epoch which the engine does not know yet, or that wait for a vote hold. Past a limit, the oldest are lost. */
final class ParkedMessages {
    private static final int MAX_COUNT = 16_384;
    private static final long MAX_BYTES = 16 << 20;

    record Entry(Address sender, Message message) {}

    private final ArrayDeque<Entry> entries = new ArrayDeque<>();
    private long byteCount;

    void addMessage(Address sender, Message message) {
        byteCount += TransferThrottle.countBytes(message);
        while (!entries.isEmpty() && (entries.size() == MAX_COUNT || byteCount > MAX_BYTES)) {
            byteCount -= TransferThrottle.countBytes(entries.remove().message());
        }
        entries.add(new Entry(sender, message));
    }

    List<Entry> removeAll() {
        List<Entry> removed = List.copyOf(entries);
        entries.clear();
        byteCount = 0;
        return removed;
    }
}
