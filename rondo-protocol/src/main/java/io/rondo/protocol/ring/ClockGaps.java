package io.rondo.protocol.ring;

import io.rondo.protocol.txn.Timestamp;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The intervals that cluster time has skipped by {@code admin step-clock}, oldest first. Cluster time is the <em>continuous</em> time,
 * on which the nodes agree, plus their lengths. A gap counts only toward the TTL of the cells that precede the outage for which it stands.
 */
public record ClockGaps(List<Gap> gaps) {
    public static final ClockGaps NONE = new ClockGaps(List.of());

    /**
     * All times are cluster times.
     *
     * @param epoch that of the topology which has added the gap
     * @param outageMicros a cell that was written after this time loses nothing of its TTL
     */
    public record Gap(int epoch, long outageMicros, long startMicros, long endMicros) {}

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
