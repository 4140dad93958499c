package io.rondo.cql.resend;

import io.rondo.cql.history.CoordinatorId;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Remembers which writes the history has recently suspected, so that the next equal one is cleared before its transaction. Thread-safe. */
final class RepeatHints {
    /**
     * The recent findings for one fingerprint.
     *
     * @param witnesses the coordinators of the equal writes
     * @param concurrentUntilMicros until when the application counts as sending the write concurrently
     */
    record Hint(
            long fingerprint,
            List<CoordinatorId> witnesses,
            boolean isCumulative,
            long expiryMicros,
            long concurrentUntilMicros) {}

    private static final int HINT_COUNT = 1 << 14;
    private static final long LIFETIME_MICROS = 10_000_000;
    private static final long CONCURRENCY_MICROS = 1_000_000;

    /** A driver that routes by token uses three coordinators. */
    static final int MAX_WITNESS_COUNT = 4;

    private final AtomicReferenceArray<Hint> hints = new AtomicReferenceArray<>(HINT_COUNT);

    @Nullable
    Hint findHint(long fingerprint, long nowMicros) {
        Hint hint = hints.get(getIndex(fingerprint));
        return hint != null && hint.fingerprint() == fingerprint && nowMicros < hint.expiryMicros() ? hint : null;
    }

    void addWitness(long fingerprint, CoordinatorId witness, boolean isCumulative, long nowMicros) {
        Hint hint = findHint(fingerprint, nowMicros);
        List<CoordinatorId> witnesses = Stream.concat(
                        Stream.of(witness), hint == null ? Stream.empty() : hint.witnesses().stream())
                .distinct()
                .limit(MAX_WITNESS_COUNT)
                .toList();
        storeHint(new Hint(
                fingerprint,
                witnesses,
                isCumulative,
                nowMicros + LIFETIME_MICROS,
                hint == null ? 0 : hint.concurrentUntilMicros()));
    }

    void markConcurrent(Hint hint, long nowMicros) {
        storeHint(new Hint(
                hint.fingerprint(),
                hint.witnesses(),
                hint.isCumulative(),
                hint.expiryMicros(),
                nowMicros + CONCURRENCY_MICROS));
    }

    void removeHint(Hint hint) {
        storeHint(new Hint(hint.fingerprint(), List.of(), false, 0, 0));
    }

    private void storeHint(Hint hint) {
        hints.set(getIndex(hint.fingerprint()), hint);
    }

    private static int getIndex(long fingerprint) {
        return (int) fingerprint & (HINT_COUNT - 1);
    }
}
