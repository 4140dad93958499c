package io.rondo.simulator.check;

import io.rondo.protocol.api.Workspace;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.row.Write;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/** Executes commands directly on {@code rows}. */
record MapWorkspace(NavigableMap<byte[], byte[]> rows) implements Workspace {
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
}
