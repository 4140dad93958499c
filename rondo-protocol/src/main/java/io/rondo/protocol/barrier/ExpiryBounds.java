package io.rondo.protocol.barrier;

import io.rondo.protocol.Settings;
import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.ExpiryBound;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.api.ReadResult;
import io.rondo.protocol.read.Reader;
import io.rondo.protocol.ring.Ring;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.runtime.DiskSpaceGuard;
import io.rondo.protocol.runtime.Outbox;
import io.rondo.protocol.runtime.Scheduler;
import io.rondo.protocol.state.RangeState;
import io.rondo.protocol.state.ReplicaState;
import io.rondo.protocol.txn.Timestamp;
import java.util.List;

/** Establishes an {@link ExpiryBound} with a read and a barrier. It needs no transaction, so it also works on disks that refuse writes. */
public final class ExpiryBounds {
    private static final long POLL_INTERVAL_MICROS = 100_000;

    private final Settings settings;
    private final Ring ring;
    private final Scheduler scheduler;
    private final Outbox outbox;
    private final ReplicaState state;
    private final Reader reader;
    private final DiskSpaceGuard diskSpaceGuard;
    private final BarrierRounds barriers;

    public ExpiryBounds(
            Settings settings,
            Ring ring,
            Scheduler scheduler,
            Outbox outbox,
            ReplicaState state,
            Reader reader,
            DiskSpaceGuard diskSpaceGuard,
            BarrierRounds barriers) {
        this.settings = settings;
        this.ring = ring;
        this.scheduler = scheduler;
        this.outbox = outbox;
        this.state = state;
        this.reader = reader;
        this.diskSpaceGuard = diskSpaceGuard;
        this.barriers = barriers;
    }

    /** Reads {@code span}, and passes on a bound of its range at the current time. It fails unless this engine is a current replica. */
    public void requestBound(Span span, Callback<ExpiryBound> callback) {
        RangeState range = state.findRangeOfToken(span.getFirstToken());
        if (range == null || !ring.getFeatureLevel().supportsRelease07()) {
            callback.onFailure(Failure.UNAVAILABLE);
            return;
        }
        reader.readLocally(List.of(span), new Callback<>() {
            @Override
            public void onSuccess(ReadResult result) {
                if (!scheduler.isClusterTimeConfirmed()) {
                    callback.onFailure(Failure.UNAVAILABLE);
                    return;
                }
                long micros = state.getCurrentMicros(range);
                ExpiryBound bound = new ExpiryBound(
                        Timestamp.toClusterMicros(micros),
                        ring.getClockGaps(),
                        result.pages().getFirst().rows());
                long deadlineMicros = scheduler.getNowMicros() + 2 * settings.requestTimeoutMicros();
                awaitWatermark(range, micros, bound, deadlineMicros, callback);
            }

            @Override
            public void onFailure(Failure failure) {
                callback.onFailure(failure);
            }
        });
    }

    /** While a gap in cluster time is announced, another node may already have added it before the bound. */
    private void awaitWatermark(
            RangeState range, long micros, ExpiryBound bound, long deadlineMicros, Callback<ExpiryBound> callback) {
        if (!range.isCurrent()
                || scheduler.getNowMicros() > deadlineMicros
                || !bound.gaps().equals(ring.getClockGaps())
                || bound.gaps().getAnnouncedLengthMicros() > 0) {
            callback.onFailure(Failure.UNAVAILABLE);
        } else if (range.getWatermark().getLowestMicros() >= micros) {
            outbox.runAfterSync(() -> callback.onSuccess(bound));
        } else if (diskSpaceGuard.hasJournalSpace(ring.getShards(range.getIndex()))) {
            if (range.getComplete().micros() < micros) {
                barriers.requestRound(range, micros);
            }
            scheduler.schedule(
                    POLL_INTERVAL_MICROS, () -> awaitWatermark(range, micros, bound, deadlineMicros, callback));
        } else {
            callback.onFailure(Failure.DISK_FULL);
        }
    }
}
