package io.rondo.cli.backup;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.rondo.protocol.backup.BackupChunk;
import io.rondo.protocol.backup.BackupRequest;
import io.rondo.server.admin.ClusterStatus.Member;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The copy of one range. One thread may copy its rows while another copies its outcomes. The rows come from one replica. The outcomes
 * continue at a standby, which is another replica with a pinned history, whenever their source has lost its history.
 */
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
    private final List<Member> standbys = new ArrayList<>();
    private Member outcomeSource;
    private byte[] outcomeCursor = new byte[0];
    /** Null if {@code replica} runs a release before 0.6.0. The outcomes then come only from it, as {@link ChunkSource#checkMembership} requires. */
    private byte @Nullable [] portableCursor;

    private byte[] standbyCursor = new byte[0];

    /** Truncates the files of {@code range}, so an earlier copy must have been stopped. */
    RangeCopy(ChunkSource source, Member replica, Path directory, int range) throws IOException {
        this.source = source;
        this.replica = replica;
        this.range = range;
        outcomeSource = replica;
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

    void copyRows(List<Member> liveReplicas) throws IOException {
        BackupChunk chunk = startCopy(liveReplicas);
        while (chunk.status() == BackupChunk.Status.MORE) {
            chunk = copyRowChunk(chunk.cursor());
        }
        rowDigest = rowFile.syncContents();
    }

    /** Lets the replicas release the history that they have retained so far. */
    synchronized void copyAvailableOutcomes() throws IOException {
        if (isHistoryPinned && !isStopped) {
            copyOutcomes(BackupRequest.FUTURE_POINT);
            if (!Arrays.equals(outcomeCursor, standbyCursor)) {
                standbyCursor = outcomeCursor;
                standbys.forEach(this::tryPinHistory);
            }
        }
    }

    Manifest.RangeFiles finishCopy(long pointMicros) throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        while (copyOutcomes(pointMicros) != BackupChunk.Status.LAST) {
            source.checkBarrierWait(outcomeSource, range, startNanos);
            Thread.sleep(POLL_INTERVAL);
        }
        return new Manifest.RangeFiles(pointMicros, requireNonNull(rowDigest), outcomeFile.syncContents());
    }

    /** Once this returns, {@link #copyAvailableOutcomes} neither writes the file nor moves a replica's pin. */
    synchronized void stopCopy() {
        isStopped = true;
    }

    /** The standbys are pinned first, so that their histories start no later than that of {@code replica}. */
    private BackupChunk startCopy(List<Member> liveReplicas) throws IOException {
        for (Member member : liveReplicas) {
            if (!member.equals(replica) && tryPinHistory(member)) {
                standbys.add(member);
            }
        }
        BackupChunk chunk = copyRowChunk(new byte[0]);
        portableCursor = chunk.portableCursor();
        outcomeCursor = requireNonNullElse(portableCursor, outcomeCursor);
        isHistoryPinned = true;
        return chunk;
    }

    private boolean tryPinHistory(Member standby) {
        try {
            return source.fetchChunk(standby, range, BackupRequest.PIN_ONLY, standbyCursor)
                            .portableCursor()
                    != null;
        } catch (ChunkSource.ReplicaException e) {
            return false;
        }
    }

    private synchronized BackupChunk.Status copyOutcomes(long pointMicros) throws IOException {
        BackupChunk chunk;
        do {
            chunk = fetchOutcomes(pointMicros);
            appendChunk(chunk, outcomeFile);
            portableCursor = chunk.portableCursor();
            outcomeCursor = chunk.cursor();
        } while (chunk.status() == BackupChunk.Status.MORE);
        return chunk.status();
    }

    private BackupChunk fetchOutcomes(long pointMicros) throws ChunkSource.ReplicaException {
        try {
            return source.fetchChunk(outcomeSource, range, pointMicros, outcomeCursor);
        } catch (ChunkSource.MissingHistoryException failure) {
            if (portableCursor == null) {
                throw failure;
            }
            for (int index = 0; index < standbys.size(); index++) {
                try {
                    BackupChunk chunk = source.fetchChunk(standbys.get(index), range, pointMicros, portableCursor);
                    outcomeSource = standbys.set(index, outcomeSource);
                    return chunk;
                } catch (ChunkSource.ReplicaException e) {
                    failure.addSuppressed(e);
                }
            }
            throw failure;
        }
    }

    private BackupChunk copyRowChunk(byte[] cursor) throws IOException {
        BackupChunk chunk = source.fetchChunk(replica, range, BackupRequest.NO_POINT, cursor);
        appendChunk(chunk, rowFile);
        return chunk;
    }

    private void appendChunk(BackupChunk chunk, BlockFile file) throws IOException {
        file.appendBlock(chunk.writes());
        boundMicros.accumulateAndGet(chunk.boundMicros(), Math::max);
    }
}
