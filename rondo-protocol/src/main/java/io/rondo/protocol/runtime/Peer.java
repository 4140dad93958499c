package io.rondo.protocol.runtime;

import io.rondo.protocol.message.HealthReport;
import org.jspecify.annotations.Nullable;

/** What an engine has measured of one other node. */
final class Peer {
    static final long NEVER = Long.MAX_VALUE;

    final int nodeId;
    final RequestWindow window;
    final RoundTripEstimator roundTrip;

    /** Pings pass one event loop of the peer. Its answers as a coordinator show the queues of the others. */
    final QueueDelay reportDelay;

    Scheduler.Timer pingTimer = Scheduler.Timer.NONE;

    /** When the first request after the last response was sent. */
    long unansweredSinceMicros = NEVER;

    long lastPingMicros;
    long nextPingMicros;
    long lastAnsweredPingMicros = Long.MIN_VALUE;
    /** The queueing delay in the last pong, or an assumed one before the first. */
    long queueMicros;

    /** Whether the last pong has doubled the window, so that another one would probably raise it too. */
    boolean mayGrow = true;

    /** From the last pong, or -1 before the first. */
    int receivedRequestCount = -1;

    int incarnation;

    @Nullable
    HealthReport report;

    long reportExpiryMicros;
    long nextReportMicros;

    /** The peer's event loops that have been sent a report in the interval before {@link #nextReportMicros}. */
    long reportedLoopMask;

    /** Until then, another replica is known to reach the peer and to relay its decisions. */
    long relayedUntilMicros = Long.MIN_VALUE;

    Peer(int nodeId, RequestWindow window, RoundTripEstimator roundTrip, QueueDelay reportDelay) {
        this.nodeId = nodeId;
        this.window = window;
        this.roundTrip = roundTrip;
        this.reportDelay = reportDelay;
    }

    /** Whether the peer sheds its clients, or has stopped reporting although it is pinged, as one does that restarts. */
    boolean avoidsClients(long nowMicros) {
        return report != null
                && (nowMicros < reportExpiryMicros ? !report.load().isServing() : lastPingMicros > reportExpiryMicros);
    }

    @Nullable
    HealthReport findReport(long nowMicros) {
        return nowMicros < reportExpiryMicros ? report : null;
    }
}
