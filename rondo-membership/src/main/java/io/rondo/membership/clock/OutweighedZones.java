package io.rondo.membership.clock;

import io.netty.buffer.ByteBuf;
import io.rondo.membership.runtime.Context;
import io.rondo.protocol.codec.Wire;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/**
 * The offsets from calendar time of the zones that a minority outweighs. They outlast a restart, and then identify that minority if no
 * clock has changed meanwhile.
 */
final class OutweighedZones {
    private static final String FILE_NAME = "outweighed-zones";

    /** A starting node's samples are imprecise. */
    private static final long TOLERANCE_MICROS = 1_000_000;

    private final Context context;

    /** In ascending order. */
    private List<Long> savedOffsetsMicros;

    private boolean isFromEarlierProcess = true;

    OutweighedZones(Context context) {
        this.context = context;
        savedOffsetsMicros = Objects.requireNonNullElse(
                context.files.read(FILE_NAME, buffer -> Wire.readList(buffer, ByteBuf::readLong)), List.of());
    }

    /** The element of {@code zoneOrigins} from which the others have the offsets that an earlier process saved. */
    OptionalLong findMinorityOrigin(List<Long> zoneOrigins) {
        return zoneOrigins.stream()
                .mapToLong(Long::longValue)
                .filter(origin -> isFromEarlierProcess
                        && !savedOffsetsMicros.isEmpty()
                        && matchesSavedOffsets(computeOffsets(zoneOrigins, origin)))
                .findFirst();
    }

    /** Call once calendar time is set, with the wall clocks of all zones. */
    void saveIfChanged(List<Long> zoneOrigins) {
        isFromEarlierProcess = false;
        List<Long> offsetsMicros = computeOffsets(zoneOrigins, context.clock.getCalendarOriginMicros());
        if (!matchesSavedOffsets(offsetsMicros)) {
            context.files.write(FILE_NAME, buffer -> Wire.writeList(buffer, offsetsMicros, ByteBuf::writeLong));
            savedOffsetsMicros = offsetsMicros;
        }
    }

    /** Empty unless most zones differ from {@code originMicros}. */
    private static List<Long> computeOffsets(List<Long> zoneOrigins, long originMicros) {
        List<Long> offsetsMicros = zoneOrigins.stream()
                .map(origin -> origin - originMicros)
                .filter(offset -> Math.abs(offset) > 2 * TOLERANCE_MICROS)
                .sorted()
                .toList();
        return 2 * offsetsMicros.size() > zoneOrigins.size() ? offsetsMicros : List.of();
    }

    private boolean matchesSavedOffsets(List<Long> offsetsMicros) {
        return offsetsMicros.size() == savedOffsetsMicros.size()
                && IntStream.range(0, offsetsMicros.size())
                        .allMatch(index ->
                                Math.abs(offsetsMicros.get(index) - savedOffsetsMicros.get(index)) <= TOLERANCE_MICROS);
    }
}
