package io.rondo.protocol.api;

import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.row.Write;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/** Executes commands directly on {@code rows}, which are ordered by {@link io.rondo.protocol.row.Keys#ORDER}. */
public record MapWorkspace(NavigableMap<byte[], byte[]> rows) implements Workspace {
    @Override
    public boolean hidesExpiredRows() {
        return false;
    }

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
