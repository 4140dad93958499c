package io.rondo.server.loop;

import io.netty.channel.IoEventLoop;
import io.rondo.storage.linux.AioContext;
import io.rondo.storage.table.DirectReader;
import java.io.IOException;
import java.util.List;

/** The asynchronous row reads of one event loop's engines. Confined to that loop. */
final class DiskRequests {
    private final DirectReader[] rowReaders;
    private int signalDescriptor = AioContext.NO_EVENT_DESCRIPTOR;

    DiskRequests(List<DirectReader> rowReaders) {
        this.rowReaders = rowReaders.toArray(DirectReader[]::new);
    }

    /** Makes each completion end a wait of {@code io}. */
    void registerSignal(IoEventLoop io) throws IOException {
        if (rowReaders.length > 0) {
            signalDescriptor = CompletionSignal.register(io);
        }
    }

    /** Runs the callbacks of completed reads, so the engines must be polled afterwards. */
    void reapReads() {
        for (DirectReader reader : rowReaders) {
            reader.reapReads();
        }
    }

    void submitRequests() {
        for (DirectReader reader : rowReaders) {
            reader.submitReads(signalDescriptor);
        }
    }
}
