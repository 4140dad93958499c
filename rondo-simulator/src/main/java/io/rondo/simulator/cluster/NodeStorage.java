package io.rondo.simulator.cluster;

import io.rondo.membership.rollback.Observations;
import io.rondo.membership.rollback.ObservingJournal;
import io.rondo.membership.rollback.Progress;
import io.rondo.protocol.api.DiskPressure;
import io.rondo.simulator.core.Environment;
import io.rondo.simulator.core.Parameters;
import io.rondo.simulator.disk.RowTable;
import io.rondo.simulator.disk.SimulatedDirectory;
import io.rondo.storage.journal.FlushTracker;
import io.rondo.storage.journal.JournalHost;
import io.rondo.storage.journal.JournalOptions;
import io.rondo.storage.journal.LoopJournal;
import io.rondo.storage.journal.SharedJournal;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs the production journal of one process on the simulated disk, and flushes the rows behind it. */
public final class NodeStorage implements JournalHost, FlushTracker {
    private final NodeProcess process;
    private final Machine machine;
    private final Environment environment;
    private final Parameters parameters;
    private final List<RowTable> rowTables;
    private final @Nullable DiskRowStore diskRowStore;
    private final SharedJournal journal;
    private final Progress run;
    private final List<Progress> runs;
    private final Observations observations;
    private boolean hasMarker;
    private boolean isCommitting;
    private boolean isMaintenanceScheduled;

    NodeStorage(NodeProcess process, int incarnation) {
        this.process = process;
        this.machine = process.getMachine();
        this.environment = process.getCluster().getEnvironment();
        this.parameters = environment.parameters();
        this.rowTables = machine.getDataDirectory().rowTables();
        Path rowDirectory = machine.findRowDirectory();
        // Frequent flushes would leave a replay on the production row store nothing to repeat.
        long maxUnflushedBytes = rowDirectory == null ? parameters.segmentBytes() : DiskRowStore.WRITE_BUFFER_BYTES;
        JournalOptions options = new JournalOptions(rowTables.size(), parameters.segmentBytes(), 1, maxUnflushedBytes);
        try {
            this.diskRowStore = rowDirectory == null ? null : new DiskRowStore(process, this, rowDirectory);
            this.journal = SharedJournal.open(
                    machine.getDataDirectory().journal(),
                    options,
                    diskRowStore == null ? this : diskRowStore.getStore(),
                    this,
                    environment.random().split());
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        this.run = new Progress(incarnation, machine.createRunId(), journal.getRecoveredOffset());
        this.runs = Stream.concat(machine.getDataDirectory().runs().stream(), Stream.of(run))
                .toList();
        List<ObservingJournal> journals = IntStream.range(0, rowTables.size())
                .mapToObj(loopIndex -> new ObservingJournal(getJournal(loopIndex), this::updateMarker))
                .toList();
        this.observations = new Observations(journals, Map.of());
        scheduleFlush();
    }

    /** The runs that the disk recorded before this one, and this one. */
    public List<Progress> getRuns() {
        return runs;
    }

    public Observations getObservations() {
        return observations;
    }

    /** Null if the rows are simulated. */
    public @Nullable DiskRowStore findDiskRowStore() {
        return diskRowStore;
    }

    Progress getProgress() {
        return new Progress(run.incarnation(), run.runId(), journal.getDurableOffset());
    }

    void recordRun() {
        machine.getDataDirectory().runs().add(run);
    }

    void createMarker() {
        hasMarker = true;
        updateMarker();
    }

    LoopJournal getJournal(int loopIndex) {
        return journal.getJournal(loopIndex);
    }

    @Override
    public void requestCommit() {
        if (!isCommitting) {
            isCommitting = true;
            process.schedule(environment.random().nextLong(parameters.syncMicros() / 4), this::writeFrame);
        }
    }

    @Override
    public void requestMaintenance() {
        if (!isMaintenanceScheduled) {
            isMaintenanceScheduled = true;
            process.schedule(environment.random().nextAround(parameters.syncMicros()), () -> {
                isMaintenanceScheduled = false;
                journal.maintainSegments();
            });
        }
    }

    @Override
    public void executeRead(Runnable task) {
        process.schedule(environment.random().nextAround(parameters.syncMicros()), task);
    }

    @Override
    public void executeOnLoop(int loopIndex, Runnable task) {
        process.getLoops().get(loopIndex).execute(_ -> task.run());
    }

    @Override
    public void onSynced(int loopIndex) {
        process.getLoops().get(loopIndex).wakeUp();
    }

    @Override
    public void onFailure(IOException cause) {
        if (!(cause instanceof SimulatedDirectory.InjectedFailure)) {
            throw new UncheckedIOException(cause);
        }
        environment.trace().log(machine, "has a failed journal");
    }

    @Override
    public long getUnflushedPosition(int loopIndex) {
        return rowTables.get(loopIndex).getUnflushedPosition();
    }

    @Override
    public boolean hasSpaceForFile(long byteCount) {
        return machine.getDiskPressure() != DiskPressure.CRITICAL || machine.hasDiskMargin();
    }

    @Override
    public void requestFlush() {
        process.schedule(environment.random().nextAround(parameters.getRoundMicros()), this::flushRows);
    }

    @Override
    public long getFlushedWriteCount() {
        return 0;
    }

    private void updateMarker() {
        if (hasMarker) {
            machine.setMarker(getProgress());
        }
    }

    private void writeFrame() {
        isCommitting = journal.writeFrame();
        if (isCommitting) {
            process.getCluster().reportStep(machine, Step.SYNC_START);
            long durationMicros = environment.random().nextAround(parameters.syncMicros());
            process.schedule(durationMicros + machine.getExtraSyncMicros(), this::syncFrame);
        }
    }

    private void syncFrame() {
        journal.syncFrame();
        environment.trace().log(machine, "syncs");
        process.getCluster().reportStep(machine, Step.SYNC_END);
        writeFrame();
    }

    private void scheduleFlush() {
        process.schedule(environment.random().nextAround(parameters.flushIntervalMicros()), () -> {
            flushRows();
            scheduleFlush();
        });
    }

    private void flushRows() {
        for (int loopIndex = 0; loopIndex < rowTables.size(); loopIndex++) {
            long syncedPosition = journal.getJournal(loopIndex).getSyncedPosition();
            if (getUnflushedPosition(loopIndex) < syncedPosition) {
                rowTables.get(loopIndex).flush(syncedPosition);
                requestMaintenance();
            }
        }
    }
}
