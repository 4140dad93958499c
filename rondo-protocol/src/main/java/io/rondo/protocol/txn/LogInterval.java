package io.rondo.protocol.txn;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The transactions of a range whose commit timestamps are at or above {@code fromMicros} and below {@code toMicros}.
 *
 * @param lossEpoch the epoch of the range's last recovery with data loss, or 0. Intervals of different epochs never join.
 */
public record LogInterval(int range, int lossEpoch, long fromMicros, long toMicros) {
    public static final Comparator<LogInterval> ORDER = Comparator.comparingInt(LogInterval::range)
            .thenComparingInt(LogInterval::lossEpoch)
            .thenComparingLong(LogInterval::fromMicros)
            .thenComparingLong(LogInterval::toMicros);

    public static LogInterval readFrom(ByteReader buffer) {
        int range = buffer.readVarint();
        int lossEpoch = buffer.readVarint();
        long fromMicros = buffer.readLong();
        return new LogInterval(range, lossEpoch, fromMicros, fromMicros + buffer.readVarlong());
    }

    /** The union of {@code intervals}, in {@link #ORDER}. */
    public static List<LogInterval> joinAll(Stream<LogInterval> intervals) {
        List<LogInterval> joined = new ArrayList<>();
        intervals.sorted(ORDER).forEachOrdered(interval -> {
            boolean isJoined = !joined.isEmpty()
                    && joined.getLast().hasSameLog(interval)
                    && interval.fromMicros <= joined.getLast().toMicros;
            LogInterval previous = isJoined ? joined.removeLast() : interval;
            joined.add(previous.toMicros >= interval.toMicros ? previous : previous.withEnd(interval.toMicros));
        });
        return joined;
    }

    public void writeTo(ByteWriter buffer) {
        buffer.writeVarint(range).writeVarint(lossEpoch).writeLong(fromMicros).writeVarint(toMicros - fromMicros);
    }

    public boolean isEmpty() {
        return toMicros <= fromMicros;
    }

    public boolean contains(long micros) {
        return fromMicros <= micros && micros < toMicros;
    }

    /** Whether {@code other} is of the same range and loss epoch, so that equal timestamps mean equal transactions. */
    public boolean hasSameLog(LogInterval other) {
        return range == other.range && lossEpoch == other.lossEpoch;
    }

    /** The part at or above {@code micros}, which may be empty. */
    public LogInterval selectFrom(long micros) {
        return new LogInterval(range, lossEpoch, Math.max(fromMicros, micros), toMicros);
    }

    /** The part below {@code micros}, which may be empty. */
    public LogInterval selectBelow(long micros) {
        return withEnd(Math.min(toMicros, micros));
    }

    public LogInterval withEnd(long micros) {
        return new LogInterval(range, lossEpoch, fromMicros, micros);
    }
}
