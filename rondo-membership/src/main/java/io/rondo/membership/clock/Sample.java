package io.rondo.membership.clock;

import io.rondo.membership.message.ControlMessage.Pong;

/**
 * One exchange with a peer. Its clocks are given as origins on this node's monotonic clock.
 *
 * @param wallErrorMicros the largest error of {@code wallOriginMicros}
 */
record Sample(String zone, long wallOriginMicros, long wallErrorMicros, Pong pong, long receivedMicros) {
    boolean hasClusterTime() {
        return pong.clusterMicros() != 0;
    }

    /** Whether the peer runs release 0.4.0, whose cluster time steps to the wall clocks. */
    boolean isLegacy() {
        return pong.stepMicros() == Pong.LEGACY_STEP;
    }

    /** The peer's cluster time if the answer took no time. Nodes that adopt this from each other never gain time. */
    long getLowestOriginMicros() {
        return pong.clusterMicros() - receivedMicros;
    }

    /** The same, without the time during which the peer was cut off and used none. */
    long getConfirmedOriginMicros() {
        return getLowestOriginMicros() - pong.unconfirmedMicros();
    }

    boolean isConfirmed() {
        return hasClusterTime() && pong.unconfirmedMicros() == 0;
    }

    long getHighestOriginMicros() {
        return pong.clusterMicros() - pong.pingSentMicros();
    }

    /** Of the cluster times that the peer may have, the one nearest to {@code originMicros}. */
    long clampOrigin(long originMicros) {
        return Math.clamp(originMicros, getLowestOriginMicros(), getHighestOriginMicros());
    }
}
