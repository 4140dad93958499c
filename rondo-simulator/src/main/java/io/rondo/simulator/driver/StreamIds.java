package io.rondo.simulator.driver;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.stream.IntStream;

/** The free stream IDs of a connection. Every driver frees an ID only when its response arrives, even if it has stopped waiting. */
final class StreamIds {
    private static final int PYTHON_INITIAL_COUNT = 300;
    private static final int GOCQL_BUCKET_COUNT = 512;

    private final DriverKind kind;
    private final BitSet usedIds = new BitSet();
    private final ArrayDeque<Integer> freedIds = new ArrayDeque<>();
    private int acquiredCount;

    StreamIds(DriverKind kind) {
        this.kind = kind;
        if (kind == DriverKind.PYTHON) {
            IntStream.range(0, PYTHON_INITIAL_COUNT).forEach(freedIds::add);
        }
    }

    int acquireId() {
        int streamId = switch (kind) {
            case JAVA -> usedIds.nextClearBit(0);
            case PYTHON -> freedIds.isEmpty() ? usedIds.nextClearBit(0) : freedIds.removeFirst();
            case NODE_JS -> freedIds.isEmpty() ? usedIds.nextClearBit(0) : freedIds.removeLast();
            case GOCQL -> usedIds.nextClearBit(Math.max(1, acquiredCount++ % GOCQL_BUCKET_COUNT * Long.SIZE));
        };
        usedIds.set(streamId);
        return streamId;
    }

    void releaseId(int streamId) {
        usedIds.clear(streamId);
        if (kind == DriverKind.PYTHON || kind == DriverKind.NODE_JS) {
            freedIds.add(streamId);
        }
    }
}
