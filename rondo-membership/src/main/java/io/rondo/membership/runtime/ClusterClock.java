package io.rondo.membership.runtime;

import io.rondo.membership.host.SystemClock;
import io.rondo.protocol.host.Clock;
import io.rondo.protocol.ring.ClockGaps;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Cluster time and calendar time, for the engines. Each is the monotonic clock plus an <em>origin</em>: the time at which the
 * monotonic clock was 0. Clocks are compared by their origins, which do not advance. The origin, the limit and the
 * own time are those of continuous time, which lacks the {@link ClockGaps}. Thread-safe.
 */
public final class ClusterClock implements Clock {
    /** The confirmed time of a peer, which the engines use while this node's own time is unconfirmed. */
    public record PeerTime(long originMicros, long limitMicros) {}

    /** From the monotonic time {@code startMicros}, cluster time has passed what a settled one showed {@code maxLagMicros} earlier. */
    private record LagBound(long maxLagMicros, long startMicros) {}

    private static final long MIN_WALL_JUMP_MICROS = 500_000;

    private final SystemClock system;
    private volatile ClockGaps gaps = ClockGaps.NONE;
    private volatile long originMicros;
    private volatile long calendarOriginMicros;
    private volatile long medianWallOriginMicros;
    private volatile long checkedWallOriginMicros;
    private volatile long limitMicros;
    private volatile @Nullable PeerTime fallbackTime;
    private volatile @Nullable LagBound lagBound;
    private volatile boolean isSettled;
    private volatile boolean isTrusted;
    private volatile boolean isCalendarEstablished;
    private volatile boolean mayHaveLegacyTimestamps;

    public ClusterClock(SystemClock system) {
        this.system = system;
        this.originMicros = getWallOriginMicros();
        this.calendarOriginMicros = originMicros;
        this.checkedWallOriginMicros = originMicros;
    }

    @Override
    public long getClusterMicros() {
        return gaps.toClusterMicros(getContinuousMicros());
    }

    @Override
    public ClockGaps getGaps() {
        return gaps;
    }

    public void setGaps(ClockGaps newGaps) {
        if (!isTrusted) {
            // The wall clock, which an untrusted time follows, already includes the gaps.
            originMicros = getClusterOriginMicros() - newGaps.sumLengthMicros();
        }
        gaps = newGaps;
    }

    @Override
    public long getContinuousMicros() {
        PeerTime fallback = fallbackTime;
        return fallback == null ? getOwnMicros() : system.getMonotonicMicros() + fallback.originMicros();
    }

    @Override
    public long getCalendarMicros() {
        return system.getMonotonicMicros() + calendarOriginMicros;
    }

    @Override
    public long getMonotonicMicros() {
        return system.getMonotonicMicros();
    }

    @Override
    public long getConfirmationDeadlineMicros() {
        PeerTime fallback = fallbackTime;
        return fallback == null ? limitMicros - originMicros : fallback.limitMicros() - fallback.originMicros();
    }

    @Override
    public boolean isSettled() {
        return isSettled && fallbackTime == null;
    }

    @Override
    public boolean mayStartTtl() {
        return (isSettled() || hasLagBound()) && !hasWallClockJumped();
    }

    @Override
    public long getTtlDelayMicros() {
        LagBound bound = lagBound;
        return bound == null ? 0 : bound.maxLagMicros();
    }

    /** Whether the time is unsettled, but a TTL may start after {@link #getTtlDelayMicros}. */
    public boolean hasLagBound() {
        LagBound bound = lagBound;
        return bound != null && fallbackTime == null && system.getMonotonicMicros() >= bound.startMicros();
    }

    /** A first bound applies only after its own length, because the commands that already wait have not been delayed. */
    public void setMaxLag(OptionalLong maxLagMicros) {
        LagBound previous = lagBound;
        long startMicros =
                previous == null ? system.getMonotonicMicros() + maxLagMicros.orElse(0) : previous.startMicros();
        lagBound = maxLagMicros.isEmpty() ? null : new LagBound(maxLagMicros.getAsLong(), startMicros);
    }

    /** A suspension stops the monotonic clock and not the wall clock, and so looks like a forward jump of the latter. */
    public boolean hasWallClockJumped() {
        return getWallOriginMicros() - checkedWallOriginMicros > MIN_WALL_JUMP_MICROS;
    }

    public void setCheckedWallOrigin(long micros) {
        checkedWallOriginMicros = micros;
    }

    @Override
    public boolean mayHaveLegacyTimestamps() {
        return mayHaveLegacyTimestamps;
    }

    public void setMayHaveLegacyTimestamps(boolean isPossible) {
        mayHaveLegacyTimestamps = isPossible;
    }

    public boolean isConfirmed() {
        return system.getMonotonicMicros() < getConfirmationDeadlineMicros();
    }

    /** The cluster time that this node saves and reports, even while it uses a {@link PeerTime}. */
    public long getOwnMicros() {
        return system.getMonotonicMicros() + originMicros;
    }

    public boolean isOwnTimeConfirmed() {
        return getOwnMicros() < limitMicros;
    }

    public void setFallbackTime(@Nullable PeerTime time) {
        fallbackTime = time;
    }

    /** How far this node's wall clock is ahead of calendar time. */
    public long getOffsetMicros() {
        return getWallOriginMicros() - calendarOriginMicros;
    }

    /**
     * The date for a certificate that the wall clock refuses. It precedes the wall clock only if calendar time and half of the zones' wall
     * clocks do, and this node has kept count since. Cluster time may lag, and one wrong zone can then hold calendar time back.
     */
    public long getCertificateMicros() {
        long wallMicros = system.getWallMicros();
        long medianMicros = system.getMonotonicMicros() + medianWallOriginMicros;
        long dateMicros = isCalendarEstablished && isSettled
                ? Math.max(getCalendarMicros(), Math.min(wallMicros, medianMicros))
                : wallMicros;
        return Math.max(dateMicros, gaps.toClusterMicros(getOwnMicros()));
    }

    public void setMedianWallOrigin(long micros) {
        medianWallOriginMicros = micros;
    }

    public void setCalendarEstablished(boolean isEstablished) {
        isCalendarEstablished = isEstablished;
    }

    /** How far cluster time is behind calendar time. */
    public long getLagMicros() {
        return calendarOriginMicros - getClusterOriginMicros();
    }

    /** Whether the node has chosen its cluster time. Until then both times follow the wall clock of the node's start. */
    public boolean isTrusted() {
        return isTrusted;
    }

    public long getOriginMicros() {
        return originMicros;
    }

    /** The origin of cluster time, which compares with those of the wall clocks. */
    public long getClusterOriginMicros() {
        return originMicros + gaps.sumLengthMicros();
    }

    public long getCalendarOriginMicros() {
        return calendarOriginMicros;
    }

    public long getWallOriginMicros() {
        return system.getWallMicros() - system.getMonotonicMicros();
    }

    public void setTrustedOrigin(long micros) {
        originMicros = micros;
        isTrusted = true;
    }

    /** The cluster time up to which this node's own time is confirmed. */
    public long getLimitMicros() {
        return limitMicros;
    }

    public void setLimit(long micros) {
        limitMicros = micros;
    }

    public void setSettled(boolean isNowSettled) {
        isSettled = isNowSettled;
    }

    public void setCalendarOrigin(long micros) {
        calendarOriginMicros = micros;
    }
}
