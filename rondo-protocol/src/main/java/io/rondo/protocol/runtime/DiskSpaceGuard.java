package io.rondo.protocol.runtime;

import io.rondo.protocol.Settings;
import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.DiskPressure;
import io.rondo.protocol.host.Journal;
import io.rondo.protocol.host.RowStore;
import io.rondo.protocol.message.DiskReport;
import io.rondo.protocol.ring.Shards;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;

/**
 * Keeps writes from filling the disk of a replica. If a majority has ample space, writes continue, and a replica that has used up its margin
 * is <i>suspended</i> for that range: it only copies deletions, and catches up later. Otherwise coordinators admit only the commands that add no data.
 */
public final class DiskSpaceGuard {
    /** {@link #refreshState} runs at least once in each barrier interval. */
    private static final int REPORT_LIFETIME_IN_BARRIER_INTERVALS = 3;

    private record Report(DiskPressure pressure, boolean hasJournalSpace, long expiryMicros) {}

    private final Identity self;
    private final Scheduler scheduler;
    private final FailureDetector failureDetector;
    private final HealthReports healthReports;
    private final Outbox outbox;
    private final RowStore rowStore;
    private final Journal journal;
    private final long maxSilenceMicros;
    private final long reportLifetimeMicros;
    private final Int2ObjectMap<Report> reportsByNodeId = new Int2ObjectOpenHashMap<>();

    public DiskSpaceGuard(
            Identity self,
            Settings settings,
            Scheduler scheduler,
            FailureDetector failureDetector,
            HealthReports healthReports,
            Outbox outbox,
            RowStore rowStore,
            Journal journal) {
        this.self = self;
        this.scheduler = scheduler;
        this.failureDetector = failureDetector;
        this.healthReports = healthReports;
        this.outbox = outbox;
        this.rowStore = rowStore;
        this.journal = journal;
        this.maxSilenceMicros = settings.requestTimeoutMicros();
        this.reportLifetimeMicros = REPORT_LIFETIME_IN_BARRIER_INTERVALS * settings.barrierIntervalMicros();
    }

    /** Pings the nodes whose reports are needed, and drops the expired reports. */
    public void refreshState() {
        if (!reportsByNodeId.isEmpty()) {
            reportsByNodeId.values().removeIf(report -> report.expiryMicros() <= scheduler.getNowMicros());
            reportsByNodeId.keySet().intStream().forEach(failureDetector::probeNode);
        }
        if (rowStore.getDiskPressure() != DiskPressure.NONE) {
            healthReports.getOtherReplicas().stream().forEach(failureDetector::probeNode);
        }
    }

    public void sendReportIfUnderPressure(Address receiver) {
        DiskPressure pressure = rowStore.getDiskPressure();
        if (pressure != DiskPressure.NONE) {
            outbox.send(receiver, new DiskReport(pressure, journal.hasSpace()));
        }
    }

    public void onReport(int nodeId, DiskReport report) {
        reportsByNodeId.put(
                nodeId,
                new Report(
                        report.pressure(), report.hasJournalSpace(), scheduler.getNowMicros() + reportLifetimeMicros));
    }

    /** Whether this engine must neither coordinate nor store the transactions of {@code shards}. */
    public boolean isSuspended(Shards shards) {
        return switch (rowStore.getDiskPressure()) {
            case NONE, MODERATE -> false;
            case HIGH ->
                rowStore.isDiskMarginExhausted() && isVoter(shards) && hasMajorityBelow(shards, DiskPressure.MODERATE);
            case CRITICAL -> true;
        };
    }

    /** Under high pressure, this holds only for the shards in which this engine votes and is not suspended. */
    public boolean mayStoreRows(Shards shards) {
        return !rowStore.getDiskPressure().isAtLeast(DiskPressure.HIGH) || (isVoter(shards) && !isSuspended(shards));
    }

    /** Whether this engine is suspended for {@code shards}, but has the space to delete rows. */
    public boolean mayStoreOnlyDeletions(Shards shards) {
        return rowStore.getDiskPressure() == DiskPressure.HIGH && isSuspended(shards);
    }

    public boolean hasSpaceFor(Command command, Shards shards) {
        if (reportsByNodeId.isEmpty() && rowStore.getDiskPressure() == DiskPressure.NONE) {
            return true;
        }
        return getLiveMaskBelow(shards, DiskPressure.HIGH) == getLiveMask(shards)
                || hasMajorityBelow(shards, command.addsData() ? DiskPressure.MODERATE : DiskPressure.CRITICAL);
    }

    /** Whether {@link Journal#hasSpace} holds at each voter of {@code shards}, as far as reported. */
    public boolean hasJournalSpace(Shards shards) {
        return (!isVoter(shards) || journal.hasSpace())
                && shards.voters().stream().allMatch(nodeId -> {
                    Report report = reportsByNodeId.get(nodeId);
                    return report == null || report.hasJournalSpace();
                });
    }

    /** Whether this engine is suspended for a range, while a majority of each can store transactions. */
    boolean isSuspendedInMinority() {
        List<Shards> ownShards = healthReports.getOwnShards();
        return ownShards.stream().anyMatch(this::isSuspended)
                && ownShards.stream().allMatch(shards -> hasMajorityBelow(shards, DiskPressure.CRITICAL));
    }

    private boolean isVoter(Shards shards) {
        return shards.getBit(self.getNodeId()) != 0;
    }

    private boolean hasMajorityBelow(Shards shards, DiskPressure limit) {
        return shards.hasMajority(getLiveMaskBelow(shards, limit));
    }

    private int getLiveMaskBelow(Shards shards, DiskPressure limit) {
        int mask = getLiveMask(shards);
        for (int index = 0; index < shards.voters().size(); index++) {
            if (getPressure(shards.voters().get(index)).isAtLeast(limit)) {
                mask &= ~(1 << index);
            }
        }
        return mask;
    }

    /** A short silence must neither refuse writes nor end a suspension. */
    private int getLiveMask(Shards shards) {
        return failureDetector.getResponsiveMask(shards, maxSilenceMicros);
    }

    private DiskPressure getPressure(int nodeId) {
        if (nodeId == self.getNodeId()) {
            return rowStore.getDiskPressure();
        }
        Report report = reportsByNodeId.get(nodeId);
        return report == null ? DiskPressure.NONE : report.pressure();
    }
}
