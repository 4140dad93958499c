package io.rondo.protocol.backup;

import io.rondo.protocol.Settings;
import io.rondo.protocol.ring.Ranges;
import io.rondo.protocol.ring.Ring;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.row.Write;
import io.rondo.protocol.runtime.Scheduler;
import io.rondo.protocol.state.History;
import io.rondo.protocol.state.RangeState;
import io.rondo.protocol.state.ReplicaState;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongList;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Serves backups. The first request for a range's rows pins its history at the replica's completeness. The rows are read
 * without a storage snapshot, so each reflects every transaction below the pin, and some later ones. Writes are blind, so
 * replaying the outcomes from the pin up to any point above those later ones gives exactly the rows at that point.
 *
 * <p>The backup copies the outcomes all along, and each request moves the pin up to its cursor. So the history that a
 * backup retains does not grow with its duration. Pins belong to a lease, which is only in memory. The limit on the
 * journal's history overrides them. A replica that the watermark passes loses its history, so the backup pins that of the others too.
 */
public final class BackupSource {
    public static final long LEASE_MICROS = 60_000_000;

    /** How far a point may be above the bound of a range. */
    public static final long MAX_POINT_LEAD_MICROS = 5_000_000;

    private static final int MAX_LEASES = 8;
    private static final int MAX_OUTCOMES_PER_CHUNK = 4096;

    private record Pin(RangeState range, int lossEpoch, long micros) {
        boolean isValid() {
            return range.isCurrent() && range.getHistory().getFloorMicros() <= micros;
        }
    }

    /** The outcomes at or above {@code startMicros}, except for the first {@code skipCount}. */
    private record OutcomeCursor(long startMicros, int skipCount) {
        static final int LENGTH = Long.BYTES + Integer.BYTES;

        static OutcomeCursor decode(byte[] bytes) {
            ByteBuffer buffer = ByteBuffer.wrap(bytes);
            return new OutcomeCursor(buffer.getLong(), buffer.getInt());
        }

        byte[] encode() {
            return ByteBuffer.allocate(LENGTH)
                    .putLong(startMicros)
                    .putInt(skipCount)
                    .array();
        }
    }

    private static final class Lease {
        final Int2ObjectMap<Pin> pinsByRange = new Int2ObjectOpenHashMap<>();
        Scheduler.Timer expiry = Scheduler.Timer.NONE;
    }

    private final Settings settings;
    private final Ring ring;
    private final Scheduler scheduler;
    private final ReplicaState state;
    private final Map<Long, Lease> leasesByBackupId = new LinkedHashMap<>();

    public BackupSource(Settings settings, Ring ring, Scheduler scheduler, ReplicaState state) {
        this.settings = settings;
        this.ring = ring;
        this.scheduler = scheduler;
        this.state = state;
    }

    /** {@code request} names a data range of this engine. */
    public void readChunk(BackupRequest request, Consumer<BackupChunk> callback) {
        boolean isRowRequest = request.pointMicros() == BackupRequest.NO_POINT;
        boolean isPinRequest = request.pointMicros() == BackupRequest.PIN_ONLY;
        if ((isRowRequest || isPinRequest) && request.cursor().length == 0) {
            pinHistory(request.backupId(), request.range(), isPinRequest);
        }
        Lease lease = leasesByBackupId.get(request.backupId());
        Pin pin = lease == null ? null : lease.pinsByRange.get(request.range());
        if (lease == null
                || pin == null
                || pin.lossEpoch() != ring.getLossEpoch(request.range())
                || !isCursorValid(request)) {
            callback.accept(BackupChunk.UNAVAILABLE);
        } else if (isRowRequest) {
            readRows(pin, request.cursor(), callback);
        } else {
            OutcomeCursor cursor = request.cursor().length == 0
                    ? new OutcomeCursor(pin.micros(), 0)
                    : OutcomeCursor.decode(request.cursor());
            Pin movedPin = new Pin(pin.range(), pin.lossEpoch(), cursor.startMicros());
            setPin(lease, movedPin);
            if (isPinRequest) {
                callback.accept(createChunk(pin.range(), BackupChunk.Status.LAST, List.of(), cursor));
            } else {
                readOutcomes(movedPin, cursor, request.pointMicros(), callback);
            }
        }
    }

    /** Extends the lease of {@code backupId}, if any. */
    public void renewLease(long backupId) {
        Lease lease = leasesByBackupId.get(backupId);
        if (lease != null) {
            scheduleExpiry(backupId, lease);
        }
    }

    public void releaseLease(long backupId) {
        Lease lease = leasesByBackupId.remove(backupId);
        if (lease != null) {
            lease.expiry.cancel();
            lease.pinsByRange.values().forEach(pin -> updatePinnedMicros(pin.range()));
        }
    }

    private void pinHistory(long backupId, int rangeIndex, boolean pinsWholeHistory) {
        RangeState range = state.findRange(rangeIndex);
        boolean hasCapacity = leasesByBackupId.size() < MAX_LEASES || leasesByBackupId.containsKey(backupId);
        if (range != null && (pinsWholeHistory || range.isCurrent()) && hasCapacity) {
            Lease lease = leasesByBackupId.computeIfAbsent(backupId, _ -> new Lease());
            if (!lease.expiry.isScheduled()) {
                scheduleExpiry(backupId, lease);
            }
            long micros = pinsWholeHistory ? 0 : range.getComplete().getLowestMicros();
            setPin(lease, new Pin(range, ring.getLossEpoch(rangeIndex), micros));
        }
    }

    private void setPin(Lease lease, Pin pin) {
        lease.pinsByRange.put(pin.range().getIndex(), pin);
        updatePinnedMicros(pin.range());
    }

    private void scheduleExpiry(long backupId, Lease lease) {
        lease.expiry.cancel();
        lease.expiry = scheduler.schedule(LEASE_MICROS, () -> releaseLease(backupId));
    }

    private void updatePinnedMicros(RangeState range) {
        long micros = History.NOT_PINNED;
        for (Lease lease : leasesByBackupId.values()) {
            Pin pin = lease.pinsByRange.get(range.getIndex());
            micros = pin == null ? micros : Math.min(micros, pin.micros());
        }
        range.getHistory().setPinnedMicros(micros);
    }

    /** Ignores a distant point, so that no request moves a fence, and thus later timestamps, far into the future. */
    private void requireBarrier(RangeState range, long pointMicros) {
        if (pointMicros <= getBoundMicros(range) + MAX_POINT_LEAD_MICROS) {
            state.requireBarrier(range, pointMicros);
        }
    }

    private long getBoundMicros(RangeState range) {
        long appliedBoundMicros = Math.max(range.getComplete().getHighestMicros(), range.getAppliedBoundMicros());
        return Math.max(appliedBoundMicros, state.getCurrentMicros(range));
    }

    /** The cursor of rows is the next key. */
    private boolean isCursorValid(BackupRequest request) {
        byte[] cursor = request.cursor();
        if (cursor.length == 0) {
            return true;
        }
        if (request.pointMicros() == BackupRequest.NO_POINT) {
            return cursor.length > Keys.TOKEN_LENGTH
                    && cursor[Keys.TOKEN_LENGTH] != (byte) 0xFF
                    && ring.getRange(Keys.getToken(cursor)) == request.range();
        }
        return cursor.length == OutcomeCursor.LENGTH
                && OutcomeCursor.decode(cursor).skipCount() >= 0;
    }

    private void readRows(Pin pin, byte[] cursor, Consumer<BackupChunk> callback) {
        if (!pin.isValid()) {
            callback.accept(BackupChunk.UNAVAILABLE);
            return;
        }
        RangeState range = pin.range();
        Ranges ranges = ring.getRanges();
        Span span = Span.ofInterval(
                cursor.length == 0 ? Keys.getTokenStart(ranges.getFirstToken(range.getIndex())) : cursor,
                Keys.getTokenEnd(ranges.getLastToken(range.getIndex())));
        state.getRows(range).readPage(span, settings.chunkBytes(), page -> {
            if (page == null) {
                callback.accept(BackupChunk.UNAVAILABLE);
                return;
            }
            List<Write> rows = page.rows().stream()
                    .<Write>map(row -> new Write.Put(row.key(), row.value()))
                    .toList();
            callback.accept(
                    page.isTruncated()
                            ? createChunk(
                                    range,
                                    BackupChunk.Status.MORE,
                                    rows,
                                    Keys.getSuccessor(rows.getLast().key()),
                                    pin.micros())
                            : createChunk(range, BackupChunk.Status.LAST, rows, new byte[0], pin.micros()));
        });
    }

    /** Reads only below the watermark, where the history has every outcome, and each one's index is final. */
    private void readOutcomes(Pin pin, OutcomeCursor cursor, long pointMicros, Consumer<BackupChunk> callback) {
        if (!pin.isValid()) {
            callback.accept(BackupChunk.UNAVAILABLE);
            return;
        }
        RangeState range = pin.range();
        long watermarkMicros = range.getWatermark().getLowestMicros();
        boolean isPointPassed = watermarkMicros >= pointMicros;
        if (!isPointPassed && pointMicros != BackupRequest.FUTURE_POINT) {
            requireBarrier(range, pointMicros);
        }
        long endMicros = Math.max(cursor.startMicros(), Math.min(pointMicros, watermarkMicros));
        LongList positions = range.getHistory().getPositionsBetween(cursor.startMicros(), endMicros);
        int outcomeCount = positions.size();
        int startIndex = Math.min(outcomeCount, cursor.skipCount());
        int endIndex = Math.min(outcomeCount, startIndex + MAX_OUTCOMES_PER_CHUNK);
        state.readParts(positions.subList(startIndex, endIndex).toLongArray(), outcomes -> {
            int nextIndex = startIndex + outcomes.size();
            List<Write> writes = outcomes.stream()
                    .flatMap(outcome -> outcome.effect().writes().stream())
                    .toList();
            if (nextIndex < outcomeCount) {
                OutcomeCursor next = new OutcomeCursor(cursor.startMicros(), nextIndex);
                callback.accept(createChunk(range, BackupChunk.Status.MORE, writes, next));
            } else {
                BackupChunk.Status status = isPointPassed ? BackupChunk.Status.LAST : BackupChunk.Status.PENDING;
                callback.accept(createChunk(range, status, writes, new OutcomeCursor(endMicros, 0)));
            }
        });
    }

    private BackupChunk createChunk(
            RangeState range, BackupChunk.Status status, List<Write> writes, OutcomeCursor cursor) {
        return createChunk(range, status, writes, cursor.encode(), cursor.startMicros());
    }

    /** The portable cursor skips no outcome, because replicas may order those of one microsecond differently. A repeated prefix has no effect. */
    private BackupChunk createChunk(
            RangeState range, BackupChunk.Status status, List<Write> writes, byte[] cursor, long outcomeStartMicros) {
        return new BackupChunk(
                status,
                writes.isEmpty() ? new byte[0] : WriteBlocks.encode(writes),
                cursor,
                getBoundMicros(range),
                new OutcomeCursor(outcomeStartMicros, 0).encode());
    }
}
