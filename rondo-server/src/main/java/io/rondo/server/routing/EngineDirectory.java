package io.rondo.server.routing;

import io.rondo.protocol.Engine;
import io.rondo.server.loop.Loop;

/** The engines of a node, by the index of their loop. Thread-safe. */
public interface EngineDirectory {
    int getLoopIndex(long token);

    Loop getLoop(int loopIndex);

    /** The result is confined to {@link #getLoop}. */
    Engine getEngine(int loopIndex);

    /** See {@link io.rondo.protocol.api.Database#hasSeenLargeRows}. */
    boolean hasSeenLargeRows(long[] tokens);
}
