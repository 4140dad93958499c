package io.rondo.cql.history;

/** Why a write that would change rows may be a driver's copy of an earlier one. A set of these is a mask of their ordinals, which are journaled. */
public enum Suspicion {
    /** An equal write with the same driver timestamp has run. */
    DUPLICATE,
    /** The history has dropped an entry of which the write may be a copy. */
    FORGOTTEN,
    /** An equal write has run through a coordinator that is not among {@link Waiver#clearedCoordinators}. */
    REPEATED,
    /** {@link #REPEATED}, and so recently that the driver may still wait for that write. */
    RECENTLY_REPEATED,
    /** An equal write has run, and this one would add to its effect, as an append does, or a row under a generated key. */
    CUMULATIVE,
    /** An equal write has run, and this one was delayed. */
    LATE,
    /** An equal write has run, and a write that the client may have started after this one has changed the rows. */
    OVERTAKEN,
    /** Both {@link #LATE} and {@link #OVERTAKEN}. */
    LATE_AND_OVERTAKEN,
    /** {@link #OVERTAKEN} by a write that was sent or committed while this one was in flight. */
    SUPERSEDED;

    public static final int NONE = 0;
    public static final int ALL = (1 << values().length) - 1;

    /** A witness resolves these. */
    public static final int RESPONSE = REPEATED.getMask() | RECENTLY_REPEATED.getMask();

    public int getMask() {
        return 1 << ordinal();
    }

    public int getMaskIf(boolean condition) {
        return condition ? getMask() : NONE;
    }

    public boolean isIn(int mask) {
        return (mask & getMask()) != 0;
    }
}
