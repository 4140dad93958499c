package io.rondo.protocol.replica;

import io.rondo.protocol.Settings;
import io.rondo.protocol.host.Journal;
import io.rondo.protocol.host.RowStore;
import io.rondo.protocol.message.Message;

/**
 * Bounds the memory of a replica whose disk stalls while its peers continue. Such a replica ignores new transactions, as
 * if the messages were lost, and catches up later.
 */
public final class StorageGuard {
    private static final long MAX_UNSYNCED_BYTES = 64 << 20;

    private final Settings settings;
    private final Journal journal;
    private final RowStore rowStore;
    private long lastHealthyMicros;
    private boolean isStalled;

    public StorageGuard(Settings settings, Journal journal, RowStore rowStore) {
        this.settings = settings;
        this.journal = journal;
        this.rowStore = rowStore;
    }

    /** Whether so much of {@code journal} is unsynced that no new transaction may add to it. */
    public static boolean isBacklogged(Journal journal) {
        return journal.getEndPosition() - journal.getSyncedPosition() > MAX_UNSYNCED_BYTES;
    }

    /** A short backlog is not a stall: coordinators then hold back new writes, and those in flight should finish. */
    public void update(long nowMicros) {
        if (!rowStore.isBacklogged()) {
            lastHealthyMicros = nowMicros;
        }
        isStalled = nowMicros - lastHealthyMicros > settings.requestTimeoutMicros() || isBacklogged(journal);
    }

    public boolean shouldIgnore(Message message) {
        return isStalled && message instanceof Message.ForTransaction;
    }
}
