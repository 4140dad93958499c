package io.rondo.workload.check;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.IntFunction;

/**
 * Checks rows that plain writes overwrite. Lock-free, with 8 bytes of state a row.
 *
 * <p>Concurrent writes may take effect in any order, so writes are numbered by <em>generation</em>: a row's generation
 * advances only when none of its writes is in flight. Every write of a generation therefore starts after those of
 * earlier generations have ended, and once one of them is acknowledged or read, no earlier generation may be read
 * again. The exception is a write with an unknown outcome, which may take effect at any later time.
 */
public final class OverwriteChecker {
    private static final long VISIBLE_FLAG = 1L << 31;
    /** Past this, a write with an unknown outcome stays in flight for good, which only weakens its row's check. */
    private static final int MAX_UNKNOWN_WRITE_COUNT = 1_000_000;

    private record Generation(int row, long number) {}

    private final long writerId;
    private final Set<Long> finishedWriterIds;
    private final IntFunction<String> rowNames;
    private final Violations violations;
    /** For each row: its generation, whether that has taken effect, and the number of writes in flight. */
    private final AtomicLongArray states;

    private final Set<Generation> unknownWrites = ConcurrentHashMap.newKeySet();

    /**
     * Creates a checker for the writes of {@code writerId}.
     *
     * @param finishedWriterIds writers whose last write took effect before this one starts; values of any other writer
     *     may be concurrent with this one's, and are never stale
     */
    public OverwriteChecker(
            int rowCount,
            long writerId,
            Set<Long> finishedWriterIds,
            IntFunction<String> rowNames,
            Violations violations) {
        this.writerId = writerId;
        this.finishedWriterIds = finishedWriterIds;
        this.rowNames = rowNames;
        this.violations = violations;
        this.states = new AtomicLongArray(rowCount);
    }

    /** Registers a write that is about to be sent, and returns its payload. */
    public Payload beginWrite(int row) {
        long state = states.updateAndGet(row, old -> {
            // The low word equals the flag if the generation has taken effect and has no write in flight.
            boolean advances = old == 0 || (int) old == (int) VISIBLE_FLAG;
            return (advances ? (getGeneration(old) + 1) << Integer.SIZE : old) + 1;
        });
        return new Payload(writerId, getGeneration(state));
    }

    public void acknowledgeWrite(int row) {
        states.updateAndGet(row, state -> (state | VISIBLE_FLAG) - 1);
    }

    public void failWrite(int row, Payload payload, boolean mayHaveApplied) {
        if (mayHaveApplied) {
            if (unknownWrites.size() >= MAX_UNKNOWN_WRITE_COUNT) {
                return;
            }
            unknownWrites.add(new Generation(row, payload.version()));
        }
        states.decrementAndGet(row);
    }

    /** Returns the lowest generation that a read starting now may return; 0 if no write has taken effect. */
    public int getFloor(int row) {
        long state = states.get(row);
        return (int) Math.max(0, getGeneration(state) - ((state & VISIBLE_FLAG) != 0 ? 0 : 1));
    }

    /** Checks the value returned by a read that started after {@link #getFloor} returned {@code floor}. */
    public void checkRead(int row, int floor, Payload payload) {
        if (payload.writerId() != writerId) {
            if (floor > 0 && finishedWriterIds.contains(payload.writerId())) {
                reportStaleRead(row, "a value from before this run", floor);
            }
            return;
        }
        long generation = payload.version();
        long state = states.get(row);
        if (generation < floor && !unknownWrites.contains(new Generation(row, generation))) {
            reportStaleRead(row, "generation " + generation, floor);
        } else if (generation > getGeneration(state)) {
            violations.add("Read of " + rowNames.apply(row) + " returned generation " + generation
                    + ", which has not been written");
        } else if (generation == getGeneration(state) && (state & VISIBLE_FLAG) == 0) {
            states.updateAndGet(row, old -> getGeneration(old) == generation ? old | VISIBLE_FLAG : old);
        }
    }

    public boolean hasUnknownWrites() {
        return !unknownWrites.isEmpty();
    }

    private void reportStaleRead(int row, String value, int floor) {
        violations.add("Stale read of " + rowNames.apply(row) + ": got " + value + ", but generation " + floor
                + " was acknowledged before the request started");
    }

    private static long getGeneration(long state) {
        return state >>> Integer.SIZE;
    }
}
