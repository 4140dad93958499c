package io.rondo.protocol.api;

/** Identifies the frame in which a client has sent a write: its coordinator, its connection, and the driver's timestamp. */
public record WriteOrigin(int nodeId, int incarnation, long connectionId, long timestamp) {
    /** What the coordinator knows of its response. */
    public enum ResponseStatus {
        PENDING,
        SENT,
        /** The connection has recently closed without being drained. */
        POSSIBLY_LOST,
        /** Sent, but the driver may still be refreshing its schema, and accepts the response to a copy until it has. */
        PROCESSING,
        /** Sent so long ago that the driver has handled it. Reported only for statements on the schema or the roles. */
        RECEIVED;

        public boolean isSent() {
            return this != PENDING && this != POSSIBLY_LOST;
        }
    }
}
