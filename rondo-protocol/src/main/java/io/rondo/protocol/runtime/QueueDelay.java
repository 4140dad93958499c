package io.rondo.protocol.runtime;

/**
 * The recent peak of the delays that show a saturated cluster: that of this engine, and that of the second slowest peer. Such delays
 * vary far more than a smoothed round trip predicts. One faulty peer does not raise the peak.
 */
final class QueueDelay {
    /** A peak falls to zero in this many times its own duration. */
    private static final int DECAY_FACTOR = 4;

    private final long maxDelayMicros;
    private long peakExpiryMicros;
    private long slowestPeerExpiryMicros;
    private int slowestNodeId;

    QueueDelay(long maxDelayMicros) {
        this.maxDelayMicros = maxDelayMicros;
    }

    void addOwnDelay(long delayMicros, long nowMicros) {
        peakExpiryMicros = Math.max(peakExpiryMicros, getExpiryMicros(delayMicros, nowMicros));
    }

    void addPeerDelay(int nodeId, long delayMicros, long nowMicros) {
        long expiryMicros = getExpiryMicros(delayMicros, nowMicros);
        if (nodeId != slowestNodeId) {
            peakExpiryMicros = Math.max(peakExpiryMicros, Math.min(expiryMicros, slowestPeerExpiryMicros));
        }
        if (expiryMicros > slowestPeerExpiryMicros) {
            slowestPeerExpiryMicros = expiryMicros;
            slowestNodeId = nodeId;
        }
    }

    long getPeakMicros(long nowMicros) {
        return Math.max(0, peakExpiryMicros - nowMicros) / DECAY_FACTOR;
    }

    private long getExpiryMicros(long delayMicros, long nowMicros) {
        return nowMicros + DECAY_FACTOR * Math.min(delayMicros, maxDelayMicros);
    }
}
