package io.rondo.storage.index;

import io.rondo.protocol.row.Keys;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;

/** The index of a sorted file that has not been ingested yet. */
public final class FileIndex {
    private final Int2ObjectMap<IndexSegment> segments = new Int2ObjectOpenHashMap<>();
    private final WriteOnceBound writeOnceBound = new WriteOnceBound();

    public void addRow(byte[] key, int valueLength) {
        writeOnceBound.addKey(key);
        segments.computeIfAbsent(IndexSegment.getNumber(Keys.getToken(key)), _ -> new IndexSegment())
                .addRow(key, key.length + valueLength, 0);
    }

    WriteOnceBound getWriteOnceBound() {
        return writeOnceBound;
    }

    Int2ObjectMap<IndexSegment> getSegments() {
        return segments;
    }
}
