package io.rondo.membership.clock;

import io.rondo.membership.message.ControlMessage.Pong;
import io.rondo.membership.runtime.ClusterClock;
import io.rondo.membership.runtime.Context;
import io.rondo.membership.state.ClusterState;

/**
 * Lets a node use its cluster time only while another zone answers. The other zones may otherwise have stopped, and resumed without
 * counting the outage, and this node's time would expire the cells that they have written since. See journal/cluster-time.md.
 */
final class Confirmation {
    static final long LIFETIME_MICROS = 5_000_000;

    /** How far a node that ran alone can be ahead of peers that have resumed from their saved time. */
    private static final long MAX_LEAD_MICROS = SavedTime.SAVE_INTERVAL_MICROS + LIFETIME_MICROS;

    private final Context context;
    private final ClusterClock clock;
    private final Samples samples;

    /** False if this node's zone has the majority of a range, which must serve by itself. */
    private boolean isRequired = true;

    Confirmation(Context context, Samples samples) {
        this.context = context;
        this.clock = context.clock;
        this.samples = samples;
    }

    void onStateChange(ClusterState state) {
        boolean wasRequired = isRequired;
        isRequired = state.topology().intersectsEveryMajority(nodeId -> samples.isInOtherZone(state.getNode(nodeId)));
        if (clock.isTrusted() && isRequired != wasRequired) {
            renewDeadline();
        }
    }

    /** Takes a first estimate of cluster time that is {@code unconfirmedMicros} ahead of what any known node has used. */
    void onClockStart(long unconfirmedMicros) {
        if (!isRequired || samples.stream().anyMatch(samples::isFromOtherZone)) {
            renewDeadline();
        } else {
            clock.setConfirmationDeadline(context.getNowMicros() - Math.max(1, unconfirmedMicros));
        }
    }

    /**
     * Whether this node stays unconfirmed until the sender of {@code pong} has reached the last time that this node has used. A
     * step of the sender would shorten the TTL of its new cells.
     */
    boolean isWaitingForPeer(Pong pong) {
        if (clock.isConfirmed()
                || pong.clusterMicros() == 0
                || pong.unconfirmedMicros() != 0
                || pong.stepMicros() == Pong.LEGACY_STEP) {
            return false;
        }
        long leadMicros = clock.getClusterMicros() - clock.getUnconfirmedMicros() - pong.clusterMicros();
        return leadMicros > 0 && leadMicros <= MAX_LEAD_MICROS;
    }

    /** Whether the peer of {@code sample} is unconfirmed, and will take this node's time, if necessary after waiting for it. */
    boolean isPeerWaiting(Sample sample) {
        return clock.isConfirmed()
                && !sample.isConfirmed()
                && sample.getConfirmedOriginMicros() - clock.getOriginMicros() <= MAX_LEAD_MICROS;
    }

    /** An unconfirmed node first takes the time of a peer that has been confirmed more recently, even if that is earlier. */
    void onSample(Sample sample) {
        if (!sample.hasClusterTime()) {
            return;
        }
        long confirmedOriginMicros = clock.getOriginMicros() - clock.getUnconfirmedMicros();
        if (!clock.isConfirmed()
                && !sample.isLegacy()
                && (sample.isConfirmed() || sample.getConfirmedOriginMicros() > confirmedOriginMicros)) {
            long originMicros = Math.max(confirmedOriginMicros, sample.clampOrigin(clock.getOriginMicros()));
            clock.setTrustedOrigin(originMicros);
            clock.setConfirmationDeadline(context.getNowMicros()
                    - (originMicros - Math.max(confirmedOriginMicros, sample.getConfirmedOriginMicros())));
        }
        if (samples.isFromOtherZone(sample)) {
            renewDeadline();
        }
    }

    void renewDeadline() {
        clock.setConfirmationDeadline(isRequired ? context.getNowMicros() + LIFETIME_MICROS : Long.MAX_VALUE);
    }
}
