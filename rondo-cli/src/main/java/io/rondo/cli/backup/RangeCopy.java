package io.rondo.cli.backup;

import static java.util.Objects.requireNonNull;

import io.rondo.protocol.backup.BackupChunk;
import io.rondo.protocol.backup.BackupRequest;
import io.rondo.server.admin.ClusterStatus.Member;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The copy of one range from one replica. One thread may copy its rows while another copies its outcomes. */
final class RangeCopy {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    private final ChunkSource source;
    private final Member replica;
    private final int range;
    private final BlockFile rowFile;
    private final BlockFile outcomeFile;
    private final AtomicLong boundMicros = new AtomicLong();
    private volatile boolean isHistoryPinned;
    private volatile Manifest.@Nullable FileDigest rowDigest;
    private boolean isStopped;
    private byte[] outcomeCursor = new byte[0];

    /** Truncates the files of {@code range}, so an earlier copy must have been stopped. */
    RangeCopy(ChunkSource source, Member replica, Path directory, int range) throws IOException {
        this.source = source;
        this.replica = replica;
        this.range = range;
        rowFile = new BlockFile(Manifest.getRowFile(directory, range));
        outcomeFile = new BlockFile(Manifest.getOutcomeFile(directory, range));
    }

    Member getReplica() {
        return replica;
    }

    /** Above the timestamp of everything copied so far. */
    long getBoundMicros() {
        return boundMicros.get();
    }

    void copyRows() throws IOException {
        byte[] cursor = new byte[0];
        BackupChunk chunk;
        do {
            chunk = copyChunk(BackupRequest.NO_POINT, cursor, rowFile);
            isHistoryPinned = true;
            cursor = chunk.cursor();
        } while (chunk.status() == BackupChunk.Status.MORE);
        rowDigest = rowFile.syncContents();
    }

    /** Lets the replica release the history that it has retained so far. */
    synchronized void copyAvailableOutcomes() throws IOException {
        if (isHistoryPinned && !isStopped) {
            copyOutcomes(BackupRequest.FUTURE_POINT);
        }
    }

    Manifest.RangeFiles finishCopy(long pointMicros) throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        while (copyOutcomes(pointMicros) != BackupChunk.Status.LAST) {
            source.checkBarrierWait(replica, range, startNanos);
            Thread.sleep(POLL_INTERVAL);
        }
        return new Manifest.RangeFiles(pointMicros, requireNonNull(rowDigest), outcomeFile.syncContents());
    }

    /** Once this returns, {@link #copyAvailableOutcomes} neither writes the file nor moves the replica's pin. */
    synchronized void stopCopy() {
        isStopped = true;
    }

    private synchronized BackupChunk.Status copyOutcomes(long pointMicros) throws IOException {
        BackupChunk chunk;
        do {
            chunk = copyChunk(pointMicros, outcomeCursor, outcomeFile);
            outcomeCursor = chunk.cursor();
        } while (chunk.status() == BackupChunk.Status.MORE);
        return chunk.status();
    }

    private BackupChunk copyChunk(long pointMicros, byte[] cursor, BlockFile file) throws IOException {
        BackupChunk chunk = source.fetchChunk(replica, range, pointMicros, cursor);
        file.appendBlock(chunk.writes());
        boundMicros.accumulateAndGet(chunk.boundMicros(), Math::max);
        return chunk;
    }
}
