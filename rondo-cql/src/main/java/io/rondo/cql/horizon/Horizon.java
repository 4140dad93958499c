package io.rondo.cql.horizon;

import static io.rondo.cql.CqlException.invalid;

import io.rondo.cql.bytes.KeySpace;
import io.rondo.cql.bytes.Writers;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.ring.Ranges;
import io.rondo.protocol.row.Keys;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The times of the request IDs whose outcomes may have been deleted. It only grows. Each range stores its own as its last
 * row, and its replicas remove only the outcomes that it contains.
 *
 * <p>A single bound would do if clocks were right. But once the IDs of a period with fast clocks are deleted, it would
 * also cover the IDs that follow the correction.
 *
 * @param intervals disjoint and in ascending order
 */
public record Horizon(List<Interval> intervals) {
    public static final Horizon EMPTY = new Horizon(List.of());

    private static final int FORMAT_VERSION = 1;
    private static final int MAX_INTERVAL_COUNT = 8;

    /** Milliseconds since the Unix epoch. Both bounds are inclusive. */
    public record Interval(long firstMillis, long lastMillis) {}

    /** Empty if {@code lastMillis} is below {@code firstMillis}. */
    public static Horizon ofInterval(long firstMillis, long lastMillis) {
        return lastMillis < firstMillis ? EMPTY : new Horizon(List.of(new Interval(firstMillis, lastMillis)));
    }

    /** The token that stores the horizon of the range of {@code token}. */
    public static long getToken(Ranges ranges, long token) {
        return ranges.getLastToken(ranges.getRange(token));
    }

    public static byte[] getKey(long horizonToken) {
        byte[] key = Keys.allocate(horizonToken, 1);
        key[Keys.TOKEN_LENGTH] = KeySpace.HORIZON;
        return key;
    }

    public static boolean isKey(byte[] key) {
        return key[Keys.TOKEN_LENGTH] == KeySpace.HORIZON;
    }

    /** Null is the empty horizon. */
    public static Horizon decode(byte @Nullable [] encoded) {
        if (encoded == null) {
            return EMPTY;
        }
        ByteReader reader = new ByteReader(encoded);
        int version = reader.readByte();
        if (version != FORMAT_VERSION) {
            throw invalid("A stored horizon has format version " + version + ", which this release cannot read");
        }
        return new Horizon(reader.readList(input -> new Interval(input.readVarlong(), input.readVarlong())));
    }

    public byte[] encode() {
        return Writers.create(64)
                .writeByte(FORMAT_VERSION)
                .writeList(
                        intervals,
                        (output, interval) ->
                                output.writeVarint(interval.firstMillis()).writeVarint(interval.lastMillis()))
                .toArray();
    }

    public boolean contains(long millis) {
        for (int index = intervals.size() - 1; index >= 0; index--) {
            if (millis >= intervals.get(index).firstMillis()) {
                return millis <= intervals.get(index).lastMillis();
            }
        }
        return false;
    }

    /** The part of this horizon before {@code endMillis}. */
    public Horizon selectBefore(long endMillis) {
        return new Horizon(intervals.stream()
                .filter(interval -> interval.firstMillis() < endMillis)
                .map(interval -> new Interval(interval.firstMillis(), Math.min(interval.lastMillis(), endMillis - 1)))
                .toList());
    }

    /** A superset of both horizons, which closes the shortest gaps if there are too many. */
    public Horizon merge(Horizon other) {
        List<Interval> merged = new ArrayList<>();
        Stream.concat(intervals.stream(), other.intervals.stream())
                .sorted(Comparator.comparingLong(Interval::firstMillis))
                .forEachOrdered(interval -> {
                    merged.add(interval);
                    if (merged.size() > 1 && getGapMillis(merged, merged.size() - 1) <= 0) {
                        closeGap(merged, merged.size() - 1);
                    }
                });
        while (merged.size() > MAX_INTERVAL_COUNT) {
            closeGap(
                    merged,
                    IntStream.range(1, merged.size())
                            .boxed()
                            .min(Comparator.comparingLong(index -> getGapMillis(merged, index)))
                            .orElseThrow());
        }
        return new Horizon(List.copyOf(merged));
    }

    /** The gap before the interval at {@code index}. */
    private static long getGapMillis(List<Interval> sorted, int index) {
        return sorted.get(index).firstMillis() - sorted.get(index - 1).lastMillis() - 1;
    }

    private static void closeGap(List<Interval> sorted, int index) {
        Interval upper = sorted.remove(index);
        Interval lower = sorted.get(index - 1);
        sorted.set(index - 1, new Interval(lower.firstMillis(), Math.max(lower.lastMillis(), upper.lastMillis())));
    }
}
