package io.rondo.protocol.api;

import io.rondo.protocol.ring.ClockGaps;
import io.rondo.protocol.row.RowFilter;
import io.rondo.protocol.row.Span;

/**
 * Tells an engine which stored rows are garbage. Each replica removes garbage from its files at its own time, up to an
 * {@link ExpiryBound}, so transactions and the scrub must not see it. Thread-safe.
 */
public interface ExpiryRules {
    ExpiryRules NONE = new ExpiryRules() {
        @Override
        public RowFilter createInputFilter(long timestampMicros, ClockGaps gaps) {
            return RowFilter.NONE;
        }

        @Override
        public ScrubFilter createScrubFilter(long timestampMicros) {
            return new ScrubFilter(RowFilter.NONE, 0);
        }

        @Override
        public Command createRemoval(Span span) {
            throw new UnsupportedOperationException("no row is garbage, so span cannot have any");
        }
    };

    /** The filter of one chunk of the scrub.
     *
     * @param version two nodes' filters for one timestamp are equal if their versions are
     */
    record ScrubFilter(RowFilter filter, long version) {}

    /** Removes what has expired at {@code timestampMicros}. It is a function of its arguments, and equal on all nodes. */
    RowFilter createInputFilter(long timestampMicros, ClockGaps gaps);

    /** Removes at least what a replica whose watermark is {@code timestampMicros} may have removed from its files. */
    ScrubFilter createScrubFilter(long timestampMicros);

    /** A command that deletes the garbage that a read of {@code span}, which lies in one token, skips. It changes no other row. */
    Command createRemoval(Span span);
}
