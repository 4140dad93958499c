package io.rondo.simulator.workload;

import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Span;
import org.jspecify.annotations.Nullable;

/**
 * A part of a {@link TestCommand}.
 *
 * @param rowIndex the row, or the first row of an interval; never the version row
 * @param argument its meaning depends on {@code kind}
 */
public record Statement(Kind kind, long token, int rowIndex, int argument) {
    public enum Kind {
        /** Adds the command's ID to the front of the list in a row. */
        APPEND,
        /** Writes a row. The whole command writes nothing unless {@code argument} is the row's last writer. */
        COMPARE_AND_SET,
        /** Writes a value with {@code argument} bytes of padding, without reading. */
        PUT,
        DELETE,
        /** Deletes {@code argument} + 1 rows. */
        DELETE_INTERVAL,
        GET,
        /** Reads from the row on: all rows if {@code argument} is 0, otherwise that many, backwards if it is odd. */
        SCAN,
        /** Reads on demand the first row from {@code rowIndex} on, or the last if {@code argument} is odd, and deletes it. */
        POP,
        /** Reads like {@link #POP}, and then reads on demand and writes the row that the value of that one selects. */
        FOLLOW
    }

    public static Statement createAppend(long token) {
        return new Statement(Kind.APPEND, token, 1, 0);
    }

    boolean readsOnDemand() {
        return kind == Kind.POP || kind == Kind.FOLLOW;
    }

    byte[] getKey() {
        return TestRows.getKey(token, rowIndex);
    }

    /** The rows that this statement reads, or null if it is blind. */
    @Nullable
    Span getRead() {
        return switch (kind) {
            case APPEND, COMPARE_AND_SET, GET -> Span.ofKey(getKey());
            case SCAN ->
                new Span(
                        getKey(),
                        Keys.getTokenEnd(token),
                        argument % 2 == 1,
                        argument == 0 ? Span.UNLIMITED : argument,
                        Span.UNLIMITED);
            case POP, FOLLOW ->
                new Span(
                        kind == Kind.POP ? getKey() : TestRows.getKey(token, 1),
                        TestRows.getKey(token, TestRows.ROW_COUNT),
                        argument % 2 == 1,
                        1,
                        Span.UNLIMITED);
            case PUT, DELETE, DELETE_INTERVAL -> null;
        };
    }
}
