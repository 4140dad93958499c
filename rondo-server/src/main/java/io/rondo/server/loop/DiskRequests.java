package io.rondo.server.loop;

import io.netty.channel.IoEventLoop;
import io.rondo.storage.Committer;
import io.rondo.storage.linux.AioContext;
import io.rondo.storage.table.DirectReader;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The asynchronous disk I/O of one event loop: the journal's commits, and the row reads of its engines. Confined to that loop. */
final class DiskRequests {
    private final @Nullable Committer committer;
    private final DirectReader[] rowReaders;
    private int signalDescriptor = AioContext.NO_EVENT_DESCRIPTOR;

    /** @param committer null for a loop that leaves all disk I/O to other threads */
    DiskRequests(@Nullable Committer committer, List<DirectReader> rowReaders) {
        this.committer = committer;
        this.rowReaders = rowReaders.toArray(DirectReader[]::new);
    }

    /** Makes each completion end a wait of {@code io}. */
    void registerSignal(IoEventLoop io) throws IOException {
        if (committer != null) {
            signalDescriptor = CompletionSignal.register(io);
        }
    }

    /** Wakes the loops whose records have become durable. {@link #submitRequests} must follow before the loop waits. */
    void reapCommit() {
        if (committer != null) {
            committer.reapCommit();
        }
    }

    /** Runs the callbacks of completed reads, so the engines must be polled afterwards. */
    void reapReads() {
        for (DirectReader reader : rowReaders) {
            reader.reapReads();
        }
    }

    void submitRequests() {
        if (committer != null) {
            committer.submitCommit(signalDescriptor);
        }
        for (DirectReader reader : rowReaders) {
            reader.submitReads(signalDescriptor);
        }
    }
}
