package io.rondo.cql.system;

import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.Database;
import io.rondo.protocol.api.MapWorkspace;
import io.rondo.protocol.api.ReadResult;
import io.rondo.protocol.api.Workspace;
import io.rondo.protocol.host.Clock;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Span;
import java.util.List;
import java.util.TreeMap;

/** A {@link Database} in the memory of one process. Callbacks run before the call returns. */
public final class MemoryDatabase implements Database {
    private final Clock clock;
    private long timestampMicros;

    private final Workspace workspace = new MapWorkspace(new TreeMap<>(Keys.ORDER));

    public MemoryDatabase(Clock clock) {
        this.clock = clock;
    }

    @Override
    public void submit(Command command, Callback<byte[]> callback) {
        callback.onSuccess(executeCommand(command));
    }

    @Override
    public boolean supportsSnapshots() {
        return false;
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
