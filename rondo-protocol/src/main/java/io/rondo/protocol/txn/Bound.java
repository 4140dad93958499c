package io.rondo.protocol.txn;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import java.util.Collections;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongBinaryOperator;

/**
 * A timestamp for each token of a range: {@code micros}, unless the token is an exception. Each rule about completeness or
 * the watermark holds token by token.
 *
 * @param exceptions microseconds by token, none equal to {@code micros}; never modified
 */
public record Bound(long micros, SortedMap<Long, Long> exceptions) {
    private static final SortedMap<Long, Long> NO_EXCEPTIONS = Collections.emptySortedMap();

    public static final Bound ZERO = of(0);

    public static Bound of(long micros) {
        return new Bound(micros, NO_EXCEPTIONS);
    }

    public static Bound of(long micros, Map<Long, Long> microsByToken) {
        if (microsByToken.isEmpty()) {
            return of(micros);
        }
        SortedMap<Long, Long> exceptions = new TreeMap<>(microsByToken);
        exceptions.values().removeIf(value -> value == micros);
        return new Bound(micros, exceptions);
    }

    public static void writeExceptions(ByteWriter buffer, Bound bound) {
        buffer.writeVarint(bound.exceptions().size());
        if (bound.hasExceptions()) {
            bound.exceptions()
                    .forEach((token, micros) -> buffer.writeLong(token).writeLong(micros));
        }
    }

    /** Reads the exceptions of the bound at {@code micros}. */
    public static Bound readExceptions(ByteReader buffer, long micros) {
        int count = buffer.readVarint();
        Map<Long, Long> microsByToken = count == 0 ? Map.of() : new TreeMap<>();
        for (int index = 0; index < count; index++) {
            microsByToken.put(buffer.readLong(), buffer.readLong());
        }
        return Bound.of(micros, microsByToken);
    }

    /** The higher timestamp of each token. */
    public static Bound max(Bound first, Bound second) {
        if (first.covers(second)) {
            return first;
        }
        if (second.covers(first)) {
            return second;
        }
        return combine(first, second, Math::max);
    }

    /** The lower timestamp of each token. */
    public static Bound min(Bound first, Bound second) {
        return second.covers(first) ? first : combine(first, second, Math::min);
    }

    private static Bound combine(Bound first, Bound second, LongBinaryOperator operator) {
        Map<Long, Long> microsByToken = new TreeMap<>(first.exceptions);
        microsByToken.putAll(second.exceptions);
        microsByToken.replaceAll((token, _) -> operator.applyAsLong(first.getMicros(token), second.getMicros(token)));
        return of(operator.applyAsLong(first.micros, second.micros), microsByToken);
    }

    @SuppressWarnings("ReferenceEquality") // Saves two virtual calls in every request.
    public boolean hasExceptions() {
        return exceptions != NO_EXCEPTIONS && !exceptions.isEmpty();
    }

    public long getMicros(long token) {
        return hasExceptions() ? exceptions.getOrDefault(token, micros) : micros;
    }

    public long getLowestMicros() {
        return hasExceptions() ? Math.min(micros, Collections.min(exceptions.values())) : micros;
    }

    /** At most the lowest timestamp of the tokens from {@code firstToken} to {@code lastToken}. */
    public long getLowestMicros(long firstToken, long lastToken) {
        return exceptions.entrySet().stream()
                .filter(entry -> firstToken <= entry.getKey() && entry.getKey() <= lastToken)
                .mapToLong(Map.Entry::getValue)
                .reduce(micros, Math::min);
    }

    public long getHighestMicros() {
        return hasExceptions() ? Math.max(micros, Collections.max(exceptions.values())) : micros;
    }

    /** Whether this is at least {@code other} on every token. */
    public boolean covers(Bound other) {
        return micros >= other.micros && coversOnExceptionsOf(this, other) && coversOnExceptionsOf(other, other);
    }

    private boolean coversOnExceptionsOf(Bound source, Bound other) {
        return !source.hasExceptions()
                || source.exceptions.keySet().stream().allMatch(token -> getMicros(token) >= other.getMicros(token));
    }
}
