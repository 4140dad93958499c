package io.rondo.cql.resend;

import io.rondo.cql.history.Confirmation;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The writes of this node that a driver may still resend with a new timestamp, by token. It creates their {@link Confirmation}s.
 * Thread-safe.
 */
final class UnconfirmedWrites {
    /** A doubly linked list in the order of IDs. It is the lock of its entries. */
    private static final class Bucket {
        @Nullable
        Entry oldest;

        @Nullable
        Entry newest;

        /** The entries that have left the list unconfirmed and are not yet reported, in the order of IDs. */
        List<Entry> overdueEntries = List.of();

        int entryCount;
        int nextId;
        int acknowledgedCount;
    }

    /** One write to one token. */
    static final class Entry {
        private final Bucket bucket;
        private final long token;
        private final long fingerprint;
        private final int id;

        /** The {@link Bucket#acknowledgedCount} at which this entry is overdue. */
        private final int overdueCount;

        private @Nullable Entry older;
        private @Nullable Entry newer;
        private boolean isLinked = true;
        private boolean isConfirmed;
        private int windowLength;
        private List<Entry> reportedEntries = List.of();

        private Entry(Bucket bucket, long token, long fingerprint) {
            this.bucket = bucket;
            this.token = token;
            this.fingerprint = fingerprint;
            id = bucket.nextId++;
            overdueCount = bucket.acknowledgedCount + bucket.entryCount++ + MAX_OVERTAKING_COUNT;
        }

        Confirmation createConfirmation() {
            return new Confirmation(
                    id,
                    windowLength,
                    reportedEntries.isEmpty()
                            ? Confirmation.NO_FINGERPRINTS
                            : reportedEntries.stream()
                                    .mapToLong(entry -> entry.fingerprint)
                                    .toArray());
        }

        /** Call once the history has stored the result of {@link #createConfirmation}. */
        void recordStoredConfirmation() {
            for (int index = 0; index < reportedEntries.size(); index++) {
                reportedEntries.get(index).markConfirmed(false);
            }
            reportedEntries = List.of();
        }

        /** @param isAcknowledged whether the write was applied, and the driver has received its response */
        void markConfirmed(boolean isAcknowledged) {
            synchronized (bucket) {
                isConfirmed = true;
                bucket.acknowledgedCount += isAcknowledged ? 1 : 0;
                if (isLinked) {
                    unlink();
                }
            }
        }

        private void unlink() {
            if (older == null) {
                bucket.oldest = newer;
            } else {
                older.newer = newer;
            }
            if (newer == null) {
                bucket.newest = older;
            } else {
                newer.older = older;
            }
            older = null;
            newer = null;
            isLinked = false;
            bucket.entryCount--;
        }

        private boolean isOverdue() {
            return bucket.acknowledgedCount - overdueCount >= 0 || bucket.nextId - id >= Confirmation.UNKNOWN_WINDOW;
        }
    }

    private static final int BUCKET_COUNT = 1024;

    /** An entry delays the confirmation of so many acknowledged writes at most, which is a small part of a history. */
    private static final int MAX_OVERTAKING_COUNT = 64;

    private static final int MAX_REPORTED_COUNT = 64;

    private final Bucket[] buckets = new Bucket[BUCKET_COUNT];

    UnconfirmedWrites() {
        Arrays.setAll(buckets, _ -> new Bucket());
    }

    Entry addEntry(long token, long fingerprint) {
        Bucket bucket = buckets[(int) HashCommon.mix(token) & (BUCKET_COUNT - 1)];
        synchronized (bucket) {
            Entry entry = new Entry(bucket, token, fingerprint);
            for (Entry oldest = bucket.oldest; oldest != null && oldest.isOverdue(); oldest = bucket.oldest) {
                bucket.overdueEntries = bucket.overdueEntries.isEmpty() ? new ArrayList<>() : bucket.overdueEntries;
                bucket.overdueEntries.add(oldest);
                oldest.unlink();
            }
            Entry unreported = bucket.overdueEntries.isEmpty() ? null : selectReportedEntries(bucket, entry);
            Entry firstUnconfirmed = unreported != null ? unreported : bucket.oldest != null ? bucket.oldest : entry;
            entry.windowLength = (int)
                    Math.min(Integer.toUnsignedLong(entry.id - firstUnconfirmed.id) + 1, Confirmation.UNKNOWN_WINDOW);
            entry.older = bucket.newest;
            if (bucket.newest == null) {
                bucket.oldest = entry;
            } else {
                bucket.newest.newer = entry;
            }
            bucket.newest = entry;
            return entry;
        }
    }

    /** Makes {@code reporter} report the overdue entries of its token. Returns the first one that exceeds its limit, or null. */
    private static @Nullable Entry selectReportedEntries(Bucket bucket, Entry reporter) {
        bucket.overdueEntries.removeIf(entry -> entry.isConfirmed);
        for (Entry entry : bucket.overdueEntries) {
            if (entry.token == reporter.token) {
                if (reporter.reportedEntries.size() == MAX_REPORTED_COUNT) {
                    return entry;
                }
                reporter.reportedEntries =
                        reporter.reportedEntries.isEmpty() ? new ArrayList<>() : reporter.reportedEntries;
                reporter.reportedEntries.add(entry);
            }
        }
        return null;
    }
}
