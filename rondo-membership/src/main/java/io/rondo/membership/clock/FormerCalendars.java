package io.rondo.membership.clock;

import io.netty.buffer.ByteBuf;
import io.rondo.membership.runtime.Context;
import io.rondo.membership.runtime.Files;
import io.rondo.protocol.codec.Wire;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The calendar times from which all zones have jumped away, and to which a majority can return. They outlast a restart. */
final class FormerCalendars {
    private static final String FILE_NAME = "calendar";
    private static final int MAX_ORIGIN_COUNT = 16;
    private static final int NO_INDEX = -1;

    /**
     * No origin outlasts a reboot, so the times are stored as offsets from the calendar time that followed them.
     *
     * @param lagMicros how far cluster time was behind that calendar time, which identifies the zones that still show it
     */
    private record Stored(long lagMicros, List<Long> offsetsMicros, int unrefutedIndex) {
        boolean isCurrentLag(long otherLagMicros) {
            return offsetsMicros.stream()
                    .allMatch(offset ->
                            Math.abs(otherLagMicros - lagMicros) < Math.abs(otherLagMicros - lagMicros - offset));
        }
    }

    private final Context context;
    private List<Long> origins = List.of();
    private List<Long> savedOrigins = List.of();

    /** The index of the origin before a jump of all zones that answered, until every zone has answered. */
    private int unrefutedIndex = NO_INDEX;

    private int savedUnrefutedIndex = NO_INDEX;

    /** What an earlier process has stored, until a zone shows its calendar time. */
    private @Nullable Stored unresolved;

    FormerCalendars(Context context) {
        this.context = context;
        Stored stored = context.files.read(
                FILE_NAME,
                buffer -> new Stored(
                        buffer.readLong(),
                        Wire.readList(buffer, ByteBuf::readLong),
                        buffer.readableBytes() == Files.CHECKSUM_BYTES ? NO_INDEX : buffer.readByte()));
        unresolved = stored == null || stored.offsetsMicros.isEmpty() ? null : stored;
    }

    /** Oldest first. {@code zoneOrigins} are the wall clocks of the zones. */
    List<Long> resolveOrigins(List<Long> zoneOrigins) {
        if (unresolved != null) {
            long expectedOrigin = context.clock.getClusterOriginMicros() + unresolved.lagMicros;
            long zoneOrigin =
                    Collections.min(zoneOrigins, Comparator.comparingLong(origin -> Math.abs(origin - expectedOrigin)));
            if (unresolved.isCurrentLag(zoneOrigin - context.clock.getClusterOriginMicros())) {
                origins = unresolved.offsetsMicros.stream()
                        .map(offset -> zoneOrigin + offset)
                        .toList();
                savedOrigins = origins;
                unrefutedIndex = unresolved.unrefutedIndex;
                savedUnrefutedIndex = unrefutedIndex;
                unresolved = null;
            }
        }
        return origins;
    }

    OptionalLong findUnrefutedOrigin() {
        return unrefutedIndex == NO_INDEX ? OptionalLong.empty() : OptionalLong.of(origins.get(unrefutedIndex));
    }

    void clearUnrefutedOrigin() {
        unrefutedIndex = NO_INDEX;
    }

    /** It becomes the unrefuted origin, unless there is one. */
    void addOrigin(long originMicros) {
        if (unrefutedIndex == NO_INDEX) {
            unrefutedIndex = Math.min(origins.size(), MAX_ORIGIN_COUNT - 1);
            origins = origins.subList(0, unrefutedIndex);
        }
        origins = Stream.concat(origins.stream(), Stream.of(originMicros))
                .limit(MAX_ORIGIN_COUNT)
                .toList();
    }

    void retainOldest(int count) {
        origins = List.copyOf(origins.subList(0, count));
        if (unrefutedIndex >= count) {
            clearUnrefutedOrigin();
        }
        if (unresolved != null) {
            writeFile();
        }
    }

    /** Call once calendar time is set. */
    void saveIfChanged() {
        if (!origins.equals(savedOrigins) || unrefutedIndex != savedUnrefutedIndex) {
            writeFile();
        }
    }

    private void writeFile() {
        long calendarMicros = context.clock.getCalendarOriginMicros();
        context.files.write(FILE_NAME, buffer -> {
            Wire.writeList(
                    buffer.writeLong(context.clock.getLagMicros()),
                    origins,
                    (output, origin) -> output.writeLong(origin - calendarMicros));
            buffer.writeByte(unrefutedIndex);
        });
        savedUnrefutedIndex = unrefutedIndex;
        savedOrigins = origins;
        unresolved = null;
    }
}
