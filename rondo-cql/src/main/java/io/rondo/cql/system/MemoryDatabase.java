package io.rondo.cql.system;

import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.Database;
import io.rondo.protocol.api.ReadResult;
import io.rondo.protocol.api.Workspace;
import io.rondo.protocol.host.Clock;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.row.Write;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A {@link Database} in the memory of one process. Callbacks run before the call returns. */
public final class MemoryDatabase implements Database {
    private final NavigableMap<byte[], byte[]> rows = new TreeMap<>(Keys.ORDER);
    private final Clock clock;
    private long timestampMicros;

    private final Workspace workspace = new Workspace() {
        @Override
        public byte @Nullable [] get(byte[] key) {
            return rows.get(key);
        }

        @Override
        public Page scan(Span span) {
            return span.readFrom(rows);
        }

        @Override
        public void write(Write write) {
            write.applyTo(rows);
        }
    };

    public MemoryDatabase(Clock clock) {
        this.clock = clock;
    }

    @Override
    public void submit(Command command, Callback<byte[]> callback) {
        callback.onSuccess(executeCommand(command));
    }

    @Override
    public void read(List<Span> spans, Callback<ReadResult> callback) {
        callback.onSuccess(readSpans(spans));
    }

    private synchronized byte[] executeCommand(Command command) {
        timestampMicros = Math.max(timestampMicros + 1, clock.getClusterMicros());
        return command.execute(workspace, timestampMicros);
    }

    private synchronized ReadResult readSpans(List<Span> spans) {
        timestampMicros = Math.max(timestampMicros, clock.getClusterMicros());
        return new ReadResult(spans.stream().map(workspace::scan).toList(), timestampMicros, timestampMicros);
    }
}
