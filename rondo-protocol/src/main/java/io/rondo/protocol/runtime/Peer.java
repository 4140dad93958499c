package io.rondo.protocol.runtime;

/** What an engine has measured of one other node. */
final class Peer {
    static final long NEVER = Long.MAX_VALUE;

    final int nodeId;
    final RequestWindow window;
    final RoundTripEstimator roundTrip;
    Scheduler.Timer pingTimer = Scheduler.Timer.NONE;

    /** When the first request after the last response was sent. */
    long unansweredSinceMicros = NEVER;

    long lastPingMicros;
    long nextPingMicros;
    long lastAnsweredPingMicros = Long.MIN_VALUE;
    int incarnation;

    Peer(int nodeId, RequestWindow window, RoundTripEstimator roundTrip) {
        this.nodeId = nodeId;
        this.window = window;
        this.roundTrip = roundTrip;
    }
}
