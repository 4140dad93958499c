package io.rondo.membership.change;

import io.rondo.membership.runtime.Context;
import io.rondo.protocol.txn.Timestamp;
import java.util.Objects;

/**
 * Converts commit timestamps to dates. Cluster time leads the date in a cluster that was founded with fast clocks. Outages
 * and slewing reduce that lead, so the node stores what it has been. A cluster without a lead has no such file.
 */
final class ClockLead {
    private static final String FILE_NAME = "clock-lead";
    private static final long SAMPLE_INTERVAL_MICROS = 3_000_000;
    private static final long MIN_CHANGE_MICROS = 1_000_000;

    /** The lead has been {@code leadMicros} since the cluster time {@code changeMicros}, and at most {@code maxEarlierMicros} before. */
    private record History(long leadMicros, long changeMicros, long maxEarlierMicros) {}

    private final Context context;
    private History history;
    private boolean isFirstSample = true;

    ClockLead(Context context) {
        this.context = context;
        history = Objects.requireNonNullElse(
                context.files.read(
                        FILE_NAME, buffer -> new History(buffer.readLong(), buffer.readLong(), buffer.readLong())),
                new History(0, 0, 0));
        context.scheduler.schedule(SAMPLE_INTERVAL_MICROS, this::sampleLead);
    }

    /** A date at which cluster time had not passed {@code timestampMicros}, or 0 if a wrong clock has chosen that. */
    long toEarliestDateMicros(long timestampMicros) {
        updateHistory();
        long clusterMicros = Timestamp.toClusterMicros(timestampMicros);
        if (clusterMicros > context.clock.getClusterMicros() + MIN_CHANGE_MICROS) {
            return 0;
        }
        long earlierLeadMicros = clusterMicros <= history.changeMicros() ? history.maxEarlierMicros() : 0;
        long leadMicros = Math.max(Math.max(getLeadMicros(), history.leadMicros()), earlierLeadMicros);
        return Math.max(0, clusterMicros - leadMicros);
    }

    private void sampleLead() {
        updateHistory();
        context.scheduler.schedule(SAMPLE_INTERVAL_MICROS, this::sampleLead);
    }

    private void updateHistory() {
        if (!context.isReady()) {
            return;
        }
        long leadMicros = getLeadMicros();
        if (Math.abs(leadMicros - history.leadMicros()) >= MIN_CHANGE_MICROS) {
            // If the clock was corrected while the node was down, an outage may have reduced the lead by any amount.
            boolean isEarlierLeadUnknown = isFirstSample && leadMicros > history.leadMicros();
            history = new History(
                    leadMicros,
                    context.clock.getClusterMicros(),
                    isEarlierLeadUnknown ? Long.MAX_VALUE : Math.max(history.leadMicros(), history.maxEarlierMicros()));
            context.files.write(
                    FILE_NAME,
                    buffer -> buffer.writeLong(history.leadMicros())
                            .writeLong(history.changeMicros())
                            .writeLong(history.maxEarlierMicros()));
        }
        isFirstSample &= !context.clock.isTrusted();
    }

    /**
     * The lead over the earlier of calendar time and the wall clock, since either may be fast. A lag does not count, because it may
     * have arisen after the timestamp.
     */
    private long getLeadMicros() {
        return Math.max(0, -context.clock.getLagMicros() - Math.min(0, context.clock.getOffsetMicros()));
    }
}
