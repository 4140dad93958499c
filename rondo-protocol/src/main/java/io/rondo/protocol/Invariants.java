package io.rondo.protocol;

/** Checks that stay on in production. A violation ends the process, because continuing could give a wrong answer. */
public final class Invariants {
    private Invariants() {}

    /** Throws unless {@code condition} holds. {@code violation} is a format with one {@code %s}. */
    public static void checkState(boolean condition, String violation, Object value) {
        if (!condition) {
            throw createViolation(violation, value);
        }
    }

    /** Throws unless {@code condition} holds. {@code violation} is a format with one {@code %s} for each value. */
    public static void checkState(boolean condition, String violation, Object first, Object second) {
        if (!condition) {
            throw createViolation(violation, first, second);
        }
    }

    /** The same, without boxing {@code second} unless the check fails. */
    public static void checkState(boolean condition, String violation, Object first, long second) {
        if (!condition) {
            throw createViolation(violation, first, second);
        }
    }

    public static void checkState(boolean condition, String violation, long first, long second) {
        if (!condition) {
            throw createViolation(violation, first, second);
        }
    }

    private static IllegalStateException createViolation(String violation, Object... values) {
        return new IllegalStateException(
                "invariant violated: ".concat(violation).formatted(values));
    }
}
