package io.rondo.protocol.txn;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.List;

/** By node ID, the last incarnation that has surveyed a replica after a reboot. The replies of earlier incarnations may be lost. */
public record CrashVector(Int2IntMap incarnationsByNodeId) {
    public static final CrashVector EMPTY = new CrashVector(new Int2IntOpenHashMap());

    public boolean isEmpty() {
        return incarnationsByNodeId.isEmpty();
    }

    /** Returns 0 for a node without an entry. */
    public int getIncarnation(int nodeId) {
        return incarnationsByNodeId.get(nodeId);
    }

    public CrashVector withIncarnation(int nodeId, int incarnation) {
        Int2IntMap incarnations = new Int2IntOpenHashMap(incarnationsByNodeId);
        incarnations.put(nodeId, incarnation);
        return new CrashVector(incarnations);
    }

    public void writeTo(ByteWriter buffer) {
        buffer.writeList(
                List.copyOf(incarnationsByNodeId.keySet()),
                (output, nodeId) -> output.writeVarint(nodeId).writeVarint(getIncarnation(nodeId)));
    }

    public static CrashVector readFrom(ByteReader buffer) {
        Int2IntMap incarnations = new Int2IntOpenHashMap();
        for (int count = buffer.readCount(); count > 0; count--) {
            incarnations.put(buffer.readVarint(), buffer.readVarint());
        }
        return new CrashVector(incarnations);
    }
}
