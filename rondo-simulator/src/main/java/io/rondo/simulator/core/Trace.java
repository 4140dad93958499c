package io.rondo.simulator.core;

import io.rondo.protocol.txn.Timestamp;
import io.rondo.protocol.txn.TxnId;
import java.lang.reflect.Array;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A readable log of a run. Tracing draws no random number, so it does not change the run. */
public final class Trace {
    /** The true wall-clock time at the start of a run. The trace prints timestamps relative to it. */
    public static final long START_WALL_MICROS = 1_800_000_000_000_000L;

    private static final long MAX_RELATIVE_MICROS = START_WALL_MICROS / 10;
    private static final int MAX_PRINTED_BYTES = 16;

    private final EventQueue queue;
    private final List<Long> tokens;
    private final @Nullable Consumer<String> output;

    /** Prints each of {@code tokens} as {@code k} and its index. A null {@code output} disables the trace. */
    public Trace(EventQueue queue, List<Long> tokens, @Nullable Consumer<String> output) {
        this.queue = queue;
        this.tokens = tokens;
        this.output = output;
    }

    public boolean isEnabled() {
        return output != null;
    }

    public void log(Object subject, String action, @Nullable Object... values) {
        if (output != null) {
            StringBuilder line = new StringBuilder("%9d %-7s %s".formatted(queue.getNowMicros(), subject, action));
            for (Object value : values) {
                line.append(' ').append(describe(value));
            }
            output.accept(line.toString());
        }
    }

    /** Like {@code toString}, but with the contents of arrays, and with short forms of tokens and timestamps. */
    public String describe(@Nullable Object value) {
        return switch (value) {
            case null -> "null";
            case Long number -> describeNumber(number);
            case byte[] bytes ->
                bytes.length > MAX_PRINTED_BYTES
                        ? "<" + bytes.length + " bytes>"
                        : "0x" + HexFormat.of().formatHex(bytes);
            case TxnId id -> id.toString().replace(Long.toString(id.micros()), describeNumber(id.micros()));
            case Timestamp timestamp ->
                describeNumber(timestamp.micros()) + (timestamp.isBound() ? "" : "#" + timestamp.sequence());
            case Collection<?> elements -> describeAll(elements.stream());
            case Record record -> describeRecord(record);
            case Object array
            when array.getClass().isArray() ->
                describeAll(IntStream.range(0, Array.getLength(array)).mapToObj(index -> Array.get(array, index)));
            default -> value.toString();
        };
    }

    /** A violation whose message is the descriptions of {@code parts}. */
    public Violation createViolation(Invariant invariant, @Nullable Object... parts) {
        return invariant.createViolation(
                "%s", Arrays.stream(parts).map(this::describe).collect(Collectors.joining(" ")));
    }

    private String describeNumber(long number) {
        if (tokens.contains(number)) {
            return "k" + tokens.indexOf(number);
        }
        long relativeMicros = number - START_WALL_MICROS;
        return number > 0 && Math.abs(relativeMicros) < MAX_RELATIVE_MICROS
                ? "T%+d".formatted(relativeMicros)
                : Long.toString(number);
    }

    private String describeAll(Stream<?> elements) {
        return elements.map(this::describe).collect(Collectors.joining(", ", "[", "]"));
    }

    private String describeRecord(Record record) {
        StringJoiner text = new StringJoiner(" ", record.getClass().getSimpleName() + "{", "}");
        for (RecordComponent component : record.getClass().getRecordComponents()) {
            try {
                component.getAccessor().setAccessible(true);
                text.add(component.getName() + "="
                        + describe(component.getAccessor().invoke(record)));
            } catch (ReflectiveOperationException exception) {
                throw new IllegalStateException("cannot read " + component, exception);
            }
        }
        return text.toString();
    }
}
