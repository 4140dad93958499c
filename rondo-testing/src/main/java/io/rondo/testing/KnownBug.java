package io.rondo.testing;

/** Marks the assertion that an open bug violates. The README lists those bugs. */
public final class KnownBug {
    @FunctionalInterface
    public interface Assertion<E extends Exception> {
        void run() throws E;
    }

    private KnownBug() {}

    /** Returns only if {@code assertion} throws an {@link AssertionError}. Any other exception fails the test. */
    public static <E extends Exception> void expectFailure(String bugId, Assertion<E> assertion) throws E {
        try {
            assertion.run();
        } catch (AssertionError expected) {
            return;
        }
        throw new AssertionError("bug " + bugId
                + " did not show; if it is fixed, remove expectFailure and its entry in docs/known-issues.md");
    }
}
