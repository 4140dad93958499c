package io.rondo.membership.clock;

import io.rondo.membership.message.ClockState;
import io.rondo.membership.message.ControlMessage.Pong;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * One exchange with a peer. Its clocks are given as origins on this node's monotonic clock.
 *
 * @param wallErrorMicros the largest error of {@code wallOriginMicros}
 */
record Sample(String zone, long wallOriginMicros, long wallErrorMicros, Pong pong, long receivedMicros) {
    /** Half of this is the largest error with which a settled time passes from one node to the next. It admits regions 300 ms apart. */
    private static final long PRECISE_ROUND_TRIP_MICROS = 320_000;

    boolean hasClusterTime() {
        return pong.clusterMicros() != 0;
    }

    /** Whether the peer has a cluster time whose state matches {@code filter}.  */
    boolean matchesState(Predicate<ClockState> filter) {
        return hasClusterTime() && filter.test(pong.clockState());
    }

    boolean isConfirmed() {
        return matchesState(state -> pong.clusterMicros() < state.limitMicros());
    }

    /** The version of the cluster register, which is the first. */
    long getEpoch() {
        return pong.versions().getFirst();
    }

    boolean isPrecise() {
        return receivedMicros - pong.pingSentMicros() <= PRECISE_ROUND_TRIP_MICROS;
    }

    /** The peer's cluster time if the answer took no time. Nodes that adopt this from each other never gain time. */
    long getLowestOriginMicros() {
        return pong.clusterMicros() - receivedMicros;
    }

    long getHighestOriginMicros() {
        return pong.clusterMicros() - pong.pingSentMicros();
    }

    /** The same, but with no more error than a precise exchange has. */
    long getHighestPreciseOriginMicros() {
        return Math.min(getHighestOriginMicros(), getLowestOriginMicros() + PRECISE_ROUND_TRIP_MICROS);
    }

    /** The first of a node's own clocks that is consistent with this sample, and so more precise, or else the middle. */
    long estimateOrigin(long... ownOriginsMicros) {
        return LongStream.of(ownOriginsMicros)
                .filter(origin -> clampOrigin(origin) == origin)
                .findFirst()
                .orElse((getLowestOriginMicros() + getHighestOriginMicros()) / 2);
    }

    /** Of the cluster times that the peer may have, the one nearest to {@code originMicros}. */
    long clampOrigin(long originMicros) {
        return Math.clamp(originMicros, getLowestOriginMicros(), getHighestOriginMicros());
    }
}
