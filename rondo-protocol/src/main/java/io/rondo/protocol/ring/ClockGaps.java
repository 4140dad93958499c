package io.rondo.protocol.ring;

import io.rondo.protocol.txn.Timestamp;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The intervals that cluster time has skipped by {@code admin step-clock}, oldest first. Cluster time is the <em>continuous</em> time,
 * on which the nodes agree, plus their lengths. A gap does not count toward a TTL, except as {@link Gap#outageMicros} says.
 *
 * <p>A write time after the end of a gap does not show whether the writer knew the gap. So each gap follows an
 * <em>announcement</em>, which every replica knows first, and {@link #computeStoredTtlSeconds} compensates in between.
 */
public record ClockGaps(List<Gap> gaps) {
    public static final ClockGaps NONE = new ClockGaps(List.of());

    /**
     * All times are cluster times.
     *
     * @param epoch that of the topology which has added the gap
     * @param outageMicros the gap counts for the cells that were written by this time, which only a gap of release 0.6.0 has.
     *     An announcement has no length, and holds here the earliest end of the gap that will follow.
     */
    public record Gap(int epoch, long outageMicros, long startMicros, long endMicros) {
        public static Gap createAnnouncement(int epoch, long nowMicros, long lengthMicros) {
            return new Gap(epoch, nowMicros + lengthMicros, nowMicros, nowMicros);
        }
    }

    /** The length of the gap that is announced and not yet added, or 0. */
    public long getAnnouncedLengthMicros() {
        return !gaps.isEmpty() && gaps.getLast().startMicros() == gaps.getLast().endMicros()
                ? gaps.getLast().outageMicros() - gaps.getLast().startMicros()
                : 0;
    }

    /** Requires an announcement, and that no transaction of an earlier epoch can get a timestamp after {@code nowMicros}. */
    public Gap createAnnouncedGap(int epoch, long nowMicros) {
        return new Gap(epoch, Long.MIN_VALUE, nowMicros, nowMicros + getAnnouncedLengthMicros());
    }

    /** The TTL to store for a write at {@code timestampMicros}. It includes an announced gap that may end before that time. */
    public int computeStoredTtlSeconds(int ttlSeconds, long timestampMicros) {
        long lengthMicros = ttlSeconds == 0 ? 0 : getAnnouncedLengthMicros();
        return lengthMicros > 0
                        && Timestamp.toClusterMicros(timestampMicros)
                                >= gaps.getLast().outageMicros()
                ? Math.clamp(ttlSeconds + Math.ceilDiv(lengthMicros, 1_000_000), 1, Integer.MAX_VALUE)
                : ttlSeconds;
    }

    /** The epoch of the last gap, or 0. */
    public int findLastEpoch() {
        return gaps.isEmpty() ? 0 : gaps.getLast().epoch();
    }

    public long sumLengthMicros() {
        long totalMicros = 0;
        for (int index = 0; index < gaps.size(); index++) {
            totalMicros += gaps.get(index).endMicros() - gaps.get(index).startMicros();
        }
        return totalMicros;
    }

    /** Never before the end of the last gap, even on a node that is behind the one which has chosen it. */
    public long toClusterMicros(long continuousMicros) {
        return gaps.isEmpty()
                ? continuousMicros
                : Math.max(gaps.getLast().endMicros(), continuousMicros + sumLengthMicros());
    }

    /** The cluster time at which a cell expires. */
    public long computeExpiryMicros(long writeMicros, long ttlMicros) {
        long expiryMicros = writeMicros + ttlMicros;
        for (int index = 0; index < gaps.size(); index++) {
            Gap gap = gaps.get(index);
            // A write time within the gap comes from nodes that had not learned of it yet.
            if (writeMicros > gap.outageMicros() && writeMicros < gap.endMicros() && expiryMicros > gap.startMicros()) {
                expiryMicros += gap.endMicros() - gap.startMicros();
            }
        }
        return expiryMicros;
    }

    /** The gaps that apply to a transaction of {@code epoch}. */
    public ClockGaps selectForEpoch(int epoch) {
        return epoch >= findLastEpoch() ? this : selectGaps(gap -> gap.epoch() <= epoch);
    }

    /** The gaps that apply to a read at {@code timestampMicros}, which lacks those that its replicas did not know. */
    public ClockGaps selectEndedBy(long timestampMicros) {
        long clusterMicros = Timestamp.toClusterMicros(timestampMicros);
        return gaps.isEmpty() || clusterMicros >= gaps.getLast().endMicros()
                ? this
                : selectGaps(gap -> gap.endMicros() <= clusterMicros);
    }

    public ClockGaps appendGaps(List<Gap> newGaps) {
        return new ClockGaps(Stream.concat(gaps.stream(), newGaps.stream()).toList());
    }

    private ClockGaps selectGaps(Predicate<Gap> filter) {
        return new ClockGaps(gaps.stream().filter(filter).toList());
    }
}
