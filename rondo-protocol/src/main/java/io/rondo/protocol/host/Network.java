package io.rondo.protocol.host;

import io.rondo.protocol.message.Message;

/** Delivers messages to engines, those of this node included. It may lose, duplicate, delay and reorder them. */
public interface Network {
    /** The destination loops are those that {@code MessageRouter} selects at the receiving node. */
    int ROUTED = -1;

    /** Below every message version. */
    int UNKNOWN_VERSION = 0;

    /** Sends {@code message}, which is immutable. Never calls back into the engine. */
    void send(int nodeId, int loopIndex, Message message);

    /** Transmits the messages that would otherwise wait for the end of the loop iteration. Never calls back into the engine. */
    default void flush() {}

    /** The message version negotiated with {@code nodeId}, or {@link #UNKNOWN_VERSION} before the first connection. */
    int getMessageVersion(int nodeId);
}
