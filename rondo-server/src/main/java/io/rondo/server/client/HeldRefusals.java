package io.rondo.server.client;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;

/**
 * Delays the refusals of a draining connection until its client stops sending, since the close fails the requests that are on their
 * way. The Java driver prefers the replica with fewer requests in flight, so prompt refusals would attract its requests,
 * and delayed ones divert them. Confined to the connection's loop. See journal/sick-nodes.md.
 */
final class HeldRefusals {
    static final long POLL_INTERVAL_MILLIS = 5;
    private static final int MAX_POLL_COUNT = 10;

    private final IntList streamIds = new IntArrayList();
    private int polledCount;
    private int pollCount;

    void add(int streamId) {
        streamIds.add(streamId);
    }

    /** Whether the connection has been idle since the last call, or the refusals have waited long enough. */
    boolean pollIsDue(int pendingRequestCount) {
        boolean isQuiet = pendingRequestCount == 0 && streamIds.size() == polledCount;
        polledCount = streamIds.size();
        return ++pollCount >= MAX_POLL_COUNT || isQuiet;
    }

    IntList getStreamIds() {
        return streamIds;
    }
}
