package io.rondo.protocol;

/** Checks that stay on in production. A violation ends the process, because continuing could give a wrong answer. */
public final class Invariants {
    private Invariants() {}

    public static void checkState(boolean condition, Object subject, String violation) {
        if (!condition) {
            throw new IllegalStateException(subject + " " + violation);
        }
    }
}
