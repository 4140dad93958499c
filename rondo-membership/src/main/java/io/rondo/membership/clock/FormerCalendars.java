package io.rondo.membership.clock;

import io.netty.buffer.ByteBuf;
import io.rondo.membership.runtime.Context;
import io.rondo.protocol.codec.Wire;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The calendar times from which all zones have jumped away, and to which a majority can return. They outlast a restart. */
final class FormerCalendars {
    private static final String FILE_NAME = "calendar";
    private static final int MAX_ORIGIN_COUNT = 16;

    /**
     * No origin outlasts a reboot, so the times are stored as offsets from the calendar time that followed them.
     *
     * @param lagMicros how far cluster time was behind that calendar time, which identifies the zones that still show it
     */
    private record Stored(long lagMicros, List<Long> offsetsMicros) {
        boolean isCurrentLag(long otherLagMicros) {
            return offsetsMicros.stream()
                    .allMatch(offset ->
                            Math.abs(otherLagMicros - lagMicros) < Math.abs(otherLagMicros - lagMicros - offset));
        }
    }

    private final Context context;
    private List<Long> origins = List.of();
    private List<Long> savedOrigins = List.of();

    /** What an earlier process has stored, until a zone shows its calendar time. */
    private @Nullable Stored unresolved;

    FormerCalendars(Context context) {
        this.context = context;
        Stored stored = context.files.read(
                FILE_NAME, buffer -> new Stored(buffer.readLong(), Wire.readList(buffer, ByteBuf::readLong)));
        unresolved = stored == null || stored.offsetsMicros.isEmpty() ? null : stored;
    }

    /** Oldest first. {@code zoneOrigins} are the wall clocks of the zones. */
    List<Long> resolveOrigins(List<Long> zoneOrigins) {
        for (long zoneOrigin : zoneOrigins) {
            if (unresolved != null && unresolved.isCurrentLag(zoneOrigin - context.clock.getOriginMicros())) {
                origins = unresolved.offsetsMicros.stream()
                        .map(offset -> zoneOrigin + offset)
                        .toList();
                savedOrigins = origins;
                unresolved = null;
            }
        }
        return origins;
    }

    void addOrigin(long originMicros) {
        origins = Stream.concat(origins.stream(), Stream.of(originMicros))
                .limit(MAX_ORIGIN_COUNT)
                .toList();
    }

    void retainOldest(int count) {
        origins = List.copyOf(origins.subList(0, count));
        if (unresolved != null) {
            writeFile();
        }
    }

    /** Call once calendar time is set. */
    void saveIfChanged() {
        if (!origins.equals(savedOrigins)) {
            writeFile();
        }
    }

    private void writeFile() {
        long calendarMicros = context.clock.getCalendarOriginMicros();
        context.files.write(
                FILE_NAME,
                buffer -> Wire.writeList(
                        buffer.writeLong(context.clock.getLagMicros()),
                        origins,
                        (output, origin) -> output.writeLong(origin - calendarMicros)));
        savedOrigins = origins;
        unresolved = null;
    }
}
