package io.rondo.membership.clock;

import io.rondo.membership.message.ControlMessage.LagReply;
import io.rondo.membership.message.ControlMessage.LagRequest;
import io.rondo.membership.message.LagDecrease;
import io.rondo.membership.message.LagLevel;
import io.rondo.membership.runtime.ClusterClock;
import io.rondo.membership.runtime.Context;
import io.rondo.protocol.codec.Wire;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;

/** Stores when the lag behind calendar time has grown, which tells a step which cells are older than each outage. */
final class LagHistory {
    /** A smaller change of the lag is not stored. */
    static final long RESOLUTION_MICROS = 1_000_000;

    private static final String FILE_NAME = "clock-lag";
    private static final int MAX_LEVEL_COUNT = 64;

    /** Peers may start TTLs this long before this node is settled. A resumed time is further beyond every write before the outage. */
    static final long MAX_DETECTION_DELAY_MICROS = 4_000_000;

    /**
     * @param levels ascending in both components
     * @param decreases likewise
     * @param preparedEpoch the last epoch whose successor may add gaps, or 0
     */
    private record Stored(List<LagLevel> levels, List<LagDecrease> decreases, int preparedEpoch) {}

    private final Context context;
    private Stored stored;

    LagHistory(Context context) {
        this.context = context;
        stored = Objects.requireNonNullElse(
                context.files.read(
                        FILE_NAME,
                        buffer -> new Stored(
                                Wire.readList(buffer, LagLevel::readFrom),
                                Wire.readList(buffer, LagDecrease::readFrom),
                                buffer.readInt())),
                new Stored(List.of(), List.of(), 0));
    }

    List<LagLevel> getLevels() {
        return stored.levels();
    }

    /** Requires a settled time. A lower lag erases levels, so it counts only if {@code isCalendarUnanimous}. */
    void recordLag(BooleanSupplier isCalendarUnanimous) {
        ClusterClock clock = context.clock;
        long lagMicros = Math.max(0, clock.getCalendarOriginMicros() - clock.getOriginMicros());
        long changeMicros = lagMicros - getHighestLagMicros(getLevels());
        if (Math.abs(changeMicros) < RESOLUTION_MICROS || (changeMicros < 0 && !isCalendarUnanimous.getAsBoolean())) {
            return;
        }
        List<LagLevel> levels = new ArrayList<>(getLevels());
        long sinceMicros = clock.getClusterMicros() - MAX_DETECTION_DELAY_MICROS;
        while (levels.size() == MAX_LEVEL_COUNT || getHighestLagMicros(levels) > lagMicros) {
            sinceMicros = levels.removeLast().sinceMicros();
        }
        if (lagMicros - getHighestLagMicros(levels) >= RESOLUTION_MICROS) {
            levels.add(new LagLevel(sinceMicros, lagMicros));
        }
        List<LagDecrease> decreases = new ArrayList<>(stored.decreases());
        if (changeMicros < 0) {
            decreases.removeIf(decrease -> decrease.lagMicros() >= lagMicros);
            if (decreases.size() == MAX_LEVEL_COUNT) {
                decreases.removeFirst();
            }
            decreases.add(new LagDecrease(clock.getClusterMicros(), lagMicros));
        }
        writeFile(new Stored(List.copyOf(levels), List.copyOf(decreases), stored.preparedEpoch()));
    }

    LagReply createReply(LagRequest request) {
        if (request.preparedEpoch() > stored.preparedEpoch()) {
            writeFile(new Stored(getLevels(), stored.decreases(), request.preparedEpoch()));
        }
        return new LagReply(request.requestId(), stored.preparedEpoch(), getLevels(), stored.decreases());
    }

    private static long getHighestLagMicros(List<LagLevel> levels) {
        return levels.isEmpty() ? 0 : levels.getLast().lagMicros();
    }

    private void writeFile(Stored newStored) {
        context.files.write(FILE_NAME, buffer -> {
            Wire.writeList(buffer, newStored.levels(), LagLevel::writeTo);
            Wire.writeList(buffer, newStored.decreases(), LagDecrease::writeTo);
            buffer.writeInt(newStored.preparedEpoch());
        });
        stored = newStored;
    }
}
