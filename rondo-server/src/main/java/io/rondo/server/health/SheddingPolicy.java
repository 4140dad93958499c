package io.rondo.server.health;

import io.rondo.protocol.api.ClientLoad;
import io.rondo.protocol.api.Health;

/** Decides when a node refuses all clients, and when it also closes their connections. It reads no clock. See journal/sick-nodes.md. */
final class SheddingPolicy {
    private static final long CONFIRMATION_MICROS = 400_000;

    /** A healthy disk stalls for some hundred milliseconds now and then. */
    private static final long DISK_CONFIRMATION_MICROS = 750_000;

    /** How long a node that has returned waits for the reports of the other replicas, which follow their backlog. */
    private static final long REPORT_WAIT_MICROS = 1_000_000;

    private static final long PEER_LOAD_LIFETIME_MICROS = 2_000_000;
    private static final long MIN_RECOVERY_MICROS = 500_000;
    private static final long MAX_RECOVERY_MICROS = 8_000_000;
    private static final long RELAPSE_WINDOW_MICROS = 30_000_000;

    /** Loops that get this much CPU time are late because of their load, which shedding would only move to the next node. */
    private static final double MAX_LOOP_UTILIZATION = 0.5;

    /** With this many times the requests of another replica, the node's own clients may be the cause, and may have no other node. */
    private static final int MAX_REQUEST_RATIO = 2;

    private static final long DELAY_MARGIN_MICROS = 5000;

    private Health confirmed = Health.GOOD;
    private boolean closesConnections;
    private boolean hadBusyPeers;

    /** The time in which the node was impaired, less half of that in which it was not. */
    private long impairedMicros;

    private long healthyMicros;
    private long unreportedMicros;
    private long otherCauseMicros;
    private long remainingPauseRefusalMicros;
    private long servingMicros = RELAPSE_WINDOW_MICROS;
    private long recoveryMicros = MIN_RECOVERY_MICROS;

    /** {@link Health#GOOD}, or why the node sheds its clients. */
    Health getHealth() {
        return confirmed;
    }

    boolean closesConnections() {
        return closesConnections;
    }

    boolean isInDoubt() {
        return confirmed != Health.GOOD || impairedMicros > 0;
    }

    void addSample(HealthSample sample) {
        Health observed = classifySample(sample);
        // A single late sample confirms nothing.
        long elapsedMicros = Math.min(sample.elapsedMicros(), CONFIRMATION_MICROS / 3);
        updatePeerLoad(sample, elapsedMicros);
        if (observed == Health.GOOD) {
            impairedMicros = Math.max(0, impairedMicros - elapsedMicros / 2);
            healthyMicros += elapsedMicros;
        } else {
            impairedMicros = Math.min(2 * CONFIRMATION_MICROS, impairedMicros + elapsedMicros);
            healthyMicros = Math.max(0, healthyMicros - MIN_RECOVERY_MICROS);
        }
        remainingPauseRefusalMicros = sample.delayMicros() >= HealthSample.LONG_PAUSE_MICROS
                ? MAX_RECOVERY_MICROS
                : Math.max(0, remainingPauseRefusalMicros - elapsedMicros);
        if (remainingPauseRefusalMicros > 0 || (confirmed == Health.GOOD && sample.followsPause() && hadBusyPeers)) {
            confirmed = Health.PAUSED;
            healthyMicros = 0;
            recoveryMicros = MIN_RECOVERY_MICROS;
        } else if (confirmed == Health.GOOD) {
            servingMicros += sample.elapsedMicros();
            shedIfConfirmed(observed);
        } else if (observed != Health.GOOD) {
            // One cause can show as another in a few samples.
            otherCauseMicros = observed == confirmed ? 0 : otherCauseMicros + elapsedMicros;
            if (otherCauseMicros >= CONFIRMATION_MICROS) {
                confirmed = observed;
                otherCauseMicros = 0;
            }
        } else if (healthyMicros >= getRequiredRecoveryMicros(sample)) {
            confirmed = Health.GOOD;
            impairedMicros = 0;
            servingMicros = 0;
        }
        // The refusals of a slow node are slow too. Requests at the other replicas show that clients are connected
        // there.
        closesConnections = (confirmed == Health.SLOW || (confirmed == Health.SLOW_DISK && sample.hasBlockedLoop()))
                && sample.peerLoad().requestsPerSecond() > 0
                && (closesConnections || impairedMicros >= 2 * CONFIRMATION_MICROS);
    }

    /** Reports also end when the requests do, so a node that serves forgets the last ones. */
    private void updatePeerLoad(HealthSample sample, long elapsedMicros) {
        if (sample.peerLoad().isServing()) {
            hadBusyPeers = sample.hasBusyPeers();
            unreportedMicros = 0;
        } else if (!isInDoubt()) {
            unreportedMicros += elapsedMicros;
            hadBusyPeers &= unreportedMicros < PEER_LOAD_LIFETIME_MICROS;
        }
    }

    private void shedIfConfirmed(Health observed) {
        if (observed != Health.GOOD
                && impairedMicros >= (observed == Health.SLOW_DISK ? DISK_CONFIRMATION_MICROS : CONFIRMATION_MICROS)) {
            confirmed = observed;
            healthyMicros = 0;
            // A node that lacks CPU time can be fast for as long as it has no clients.
            recoveryMicros = observed == Health.SLOW && servingMicros < RELAPSE_WINDOW_MICROS
                    ? Math.min(2 * recoveryMicros, MAX_RECOVERY_MICROS)
                    : MIN_RECOVERY_MICROS;
        }
    }

    private long getRequiredRecoveryMicros(HealthSample sample) {
        boolean hasReturned = confirmed == Health.ISOLATED || confirmed == Health.PAUSED;
        if (hasReturned && !hadBusyPeers) {
            return 0;
        } else if (!sample.peerLoad().isServing()) {
            return hasReturned && !sample.hasAllReports() ? REPORT_WAIT_MICROS : 0;
        }
        return sample.isCatchingUp() && sample.hasHeavyLoad() ? MAX_RECOVERY_MICROS : recoveryMicros;
    }

    private Health classifySample(HealthSample sample) {
        boolean isLate = isLate(sample);
        // Late threads explain long round trips. They are common on a shared machine, and matter only under load.
        // The compiler delays them too, and finishes only if the node keeps its clients.
        boolean isCold = confirmed == Health.GOOD && sample.isCompiling();
        boolean isSlow = isLate ? sample.hasBusyPeers() && !isCold : sample.health() == Health.SLOW;
        if (isSlow && !isExplainedByLoad(sample)) {
            return Health.SLOW;
        }
        return sample.health() == Health.SLOW ? Health.GOOD : sample.health();
    }

    /** Without clients, a starved node is less late, so both the sample and its mean must meet a lower limit. */
    private boolean isLate(HealthSample sample) {
        ClientLoad peerLoad = sample.peerLoad();
        long limitMicros = 2 * peerLoad.loopDelayMicros() + DELAY_MARGIN_MICROS;
        return confirmed == Health.SLOW
                ? Math.max(sample.delayMicros(), sample.load().loopDelayMicros()) > limitMicros
                : sample.delayMicros() > limitMicros + peerLoad.loopDelayMicros() + peerLoad.latencyMicros();
    }

    private boolean isExplainedByLoad(HealthSample sample) {
        ClientLoad load = sample.load();
        ClientLoad peerLoad = sample.peerLoad();
        boolean isOverloaded = sample.loopUtilization() >= MAX_LOOP_UTILIZATION
                && Math.max(sample.delayMicros(), load.loopDelayMicros()) > 2 * peerLoad.loopDelayMicros();
        return confirmed == Health.GOOD
                && (isOverloaded || load.requestsPerSecond() > MAX_REQUEST_RATIO * peerLoad.requestsPerSecond());
    }
}
