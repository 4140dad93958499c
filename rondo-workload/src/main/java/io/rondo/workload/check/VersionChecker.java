package io.rondo.workload.check;

import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.IntFunction;

/**
 * Checks rows whose version rises by one with each applied CAS. Every check holds whatever other generators do to the
 * same rows. Lock-free.
 */
public final class VersionChecker {
    /** Wins are remembered for this many versions below the highest; one that is answered even later is not checked. */
    private static final int WIN_WINDOW_SIZE = Integer.SIZE;

    private final IntFunction<String> rowNames;
    private final Violations violations;
    /** For each row, the highest version that any completed request has returned or written. */
    private final AtomicLongArray floors;
    /** For each row, the highest version that this generator wrote, then a bitmap of its wins counting down from it. */
    private final AtomicLongArray wins;

    public VersionChecker(int rowCount, IntFunction<String> rowNames, Violations violations) {
        this.rowNames = rowNames;
        this.violations = violations;
        this.floors = new AtomicLongArray(rowCount);
        this.wins = new AtomicLongArray(rowCount);
    }

    /** Returns the lowest version that a request starting now may observe. */
    public long getFloor(int row) {
        return floors.get(row);
    }

    /** Checks a version returned by a request that started after {@link #getFloor} returned {@code floor}. */
    public void checkObservedVersion(int row, long floor, long version) {
        if (version < floor) {
            violations.add("Stale read of " + rowNames.apply(row) + ": got version " + version + ", but version "
                    + floor + " was acknowledged before the request started");
        }
        raiseFloor(row, version);
    }

    /** Checks the version returned by a CAS that was not applied, and that expected the floor at its start. */
    public void checkRejectedCas(int row, long expectedVersion, long version) {
        if (version == expectedVersion) {
            violations.add("CAS on " + rowNames.apply(row) + " was not applied although the row has expected version "
                    + expectedVersion);
        }
        checkObservedVersion(row, expectedVersion, version);
    }

    /** Checks that no other CAS of this generator was applied from {@code expectedVersion}. */
    public void checkAppliedCas(int row, long expectedVersion) {
        long version = expectedVersion + 1;
        if (containsWin(wins.getAndUpdate(row, state -> addWin(state, version)), version)) {
            reportTwoWinners(row, version);
        }
        raiseFloor(row, version);
    }

    /** Checks a version that another generator wrote. */
    public void checkForeignVersion(int row, long version) {
        if (containsWin(wins.get(row), version)) {
            reportTwoWinners(row, version);
        }
    }

    public boolean hasAppliedCas(int row) {
        return wins.get(row) != 0;
    }

    private void raiseFloor(int row, long version) {
        if (version > floors.get(row)) {
            floors.accumulateAndGet(row, version, Math::max);
        }
    }

    private void reportTwoWinners(int row, long version) {
        violations.add("Two CASes on " + rowNames.apply(row) + " were applied from expected version " + (version - 1));
    }

    private static boolean containsWin(long state, long version) {
        long distance = (state >>> Integer.SIZE) - version;
        return distance >= 0 && distance < WIN_WINDOW_SIZE && ((state >>> distance) & 1) != 0;
    }

    private static long addWin(long state, long version) {
        long distance = (state >>> Integer.SIZE) - version;
        if (distance >= 0) {
            return distance < WIN_WINDOW_SIZE ? state | (1L << distance) : state;
        }
        int bitmap = -distance < WIN_WINDOW_SIZE ? (int) state << -distance : 0;
        return (version << Integer.SIZE) | Integer.toUnsignedLong(bitmap | 1);
    }
}
