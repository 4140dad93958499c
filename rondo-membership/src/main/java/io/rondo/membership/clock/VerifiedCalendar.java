package io.rondo.membership.clock;

import io.rondo.membership.host.SystemClock;
import io.rondo.membership.runtime.ClusterClock;
import io.rondo.membership.runtime.Context;
import io.rondo.membership.state.Encoding;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The last calendar time that this node has chosen with the answers of all zones. It is stored, so that zones that have jumped stay
 * outweighed when nodes restart, or when the zone that has not jumped stops answering.
 */
final class VerifiedCalendar {
    private static final String FILE_NAME = "verified-calendar";

    /** The largest error of a sample. Those of a starting node are imprecise. */
    private static final long TOLERANCE_MICROS = Samples.MAX_ROUND_TRIP_MICROS / 2;

    /**
     * @param ownOffsetMicros how far this node's wall clock was ahead
     * @param medianOffsetMicros how far the median of the zones was ahead
     * @param isMeasured whether the monotonic clock has run since. Otherwise the origin assumes an unchanged {@code ownOffsetMicros}.
     */
    private record Reference(long originMicros, long ownOffsetMicros, long medianOffsetMicros, boolean isMeasured) {
        boolean matches(Reference other) {
            return Samples.isAgreement(originMicros, other.originMicros)
                    && Samples.isAgreement(ownOffsetMicros, other.ownOffsetMicros)
                    && Samples.isAgreement(medianOffsetMicros, other.medianOffsetMicros)
                    && isMeasured == other.isMeasured;
        }
    }

    private final Context context;
    private final ClusterClock clock;
    private final SystemClock system;
    private @Nullable Reference reference;

    VerifiedCalendar(Context context) {
        this.context = context;
        this.clock = context.clock;
        this.system = context.host.clock();
        reference = context.files.read(FILE_NAME, buffer -> {
            String bootId = Encoding.readString(buffer);
            long bootCalendarMicros = buffer.readLong();
            long ownOffsetMicros = buffer.readLong();
            boolean isSameBoot = !bootId.isEmpty() && bootId.equals(system.getBootId());
            long originMicros = isSameBoot
                    ? bootCalendarMicros + getUptimeOriginMicros()
                    : clock.getWallOriginMicros() - ownOffsetMicros;
            return new Reference(originMicros, ownOffsetMicros, buffer.readLong(), isSameBoot);
        });
    }

    /** The origins that outweigh at least half of {@code zoneOrigins}, or none. */
    List<Long> selectUnmovedMinority(List<Long> zoneOrigins, boolean coversAllZones) {
        if (reference == null) {
            return List.of();
        }
        List<Long> unmovedOrigins = selectNear(zoneOrigins, reference.originMicros);
        boolean isOutweighedJumpPresent = Math.abs(reference.medianOffsetMicros) > 2 * TOLERANCE_MICROS
                && !selectNear(zoneOrigins, reference.originMicros + reference.medianOffsetMicros)
                        .isEmpty();
        if (unmovedOrigins.isEmpty()) {
            return reference.isMeasured && isOutweighedJumpPresent && !coversAllZones
                    ? List.of(reference.originMicros)
                    : List.of();
        }
        return (reference.isMeasured || isOutweighedJumpPresent) && 2 * unmovedOrigins.size() <= zoneOrigins.size()
                ? unmovedOrigins
                : List.of();
    }

    /** Call once calendar time is set and verified, with the median of all zones. */
    void saveIfChanged(long medianOriginMicros) {
        long originMicros = clock.getCalendarOriginMicros();
        Reference current =
                new Reference(originMicros, clock.getOffsetMicros(), medianOriginMicros - originMicros, true);
        if (reference == null || !reference.matches(current)) {
            context.files.write(FILE_NAME, buffer -> {
                Encoding.writeString(buffer, system.getBootId());
                buffer.writeLong(originMicros - getUptimeOriginMicros())
                        .writeLong(current.ownOffsetMicros)
                        .writeLong(current.medianOffsetMicros);
            });
            reference = current;
        }
    }

    private long getUptimeOriginMicros() {
        return system.getUptimeMicros() - context.getNowMicros();
    }

    private static List<Long> selectNear(List<Long> origins, long expectedMicros) {
        return origins.stream()
                .filter(origin -> Math.abs(origin - expectedMicros) <= TOLERANCE_MICROS)
                .toList();
    }
}
