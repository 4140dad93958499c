package io.rondo.protocol.catchup;

import io.rondo.protocol.message.CatchUpChunk;
import io.rondo.protocol.message.CatchUpRefusal;
import io.rondo.protocol.message.CatchUpRequest;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.row.Write;
import io.rondo.protocol.runtime.Address;
import io.rondo.protocol.runtime.Context;
import io.rondo.protocol.runtime.Scheduler;
import io.rondo.protocol.state.RangeState;
import io.rondo.protocol.state.ReplicaState;
import io.rondo.protocol.txn.Bound;
import io.rondo.protocol.txn.TokenDependencies;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves copies of ranges. A copy is the outcomes that the receiver may lack, read from the journal in the order of their
 * application, and continues with those applied meanwhile. If the journal does not reach back far enough, the rows are sent
 * too. They are read without a storage snapshot: writes are blind, so the outcomes repair whatever changed during the scan.
 */
public final class CatchUpSource {
    private static final int MAX_OUTCOMES_PER_CHUNK = 4096;

    private record SessionKey(Address receiver, long sessionId) {}

    private final Context context;
    private final ReplicaState state;

    private final Throttle throttle;
    private final LoadMonitor loadMonitor;
    private final Map<SessionKey, Session> sessions = new LinkedHashMap<>();

    public CatchUpSource(Context context, ReplicaState state) {
        this.context = context;
        this.state = state;

        this.loadMonitor = new LoadMonitor(context, state);
        // A receiver gives up after a request timeout.
        this.throttle = new Throttle(
                context.getSettings().snapshotBytesPerSecond(),
                context.getSettings().requestTimeoutMicros() / 2);
    }

    public void onRequest(Address sender, CatchUpRequest request) {
        SessionKey key = new SessionKey(sender, request.sessionId());
        Session session = sessions.get(key);
        RangeState range = state.findRange(request.range());
        if (session == null && request.chunkIndex() == 0 && range != null && range.isCurrent()) {
            if (hasAppliedAllOfReceiver(range, request)) {
                session = new Session(key, range, request.fromMicros());
                sessions.put(key, session);
            } else {
                state.requireBarrier(range, request.requiredMicros());
            }
        }
        if (session == null) {
            context.getOutbox().send(sender, new CatchUpRefusal(request.sessionId()));
        } else {
            session.serve(request.chunkIndex());
        }
    }

    /** Ends the sessions that need a record below {@code limitPosition}. */
    public void trimSessions(long limitPosition) {
        for (Session session : List.copyOf(sessions.values())) {
            if (session.getOldestPosition() < limitPosition) {
                session.close();
            }
        }
    }

    /** The first journal record that a session needs. */
    public long getOldestPosition() {
        return sessions.values().stream()
                .mapToLong(Session::getOldestPosition)
                .min()
                .orElse(ReplicaState.NO_POSITION);
    }

    private boolean hasAppliedAllOfReceiver(RangeState range, CatchUpRequest request) {
        Map<Long, Long> unverified = new HashMap<>(range.getComplete().exceptions());
        for (TokenDependencies exception : request.exceptions()) {
            if (state.hasReached(
                    range, exception.token(), exception.dependencies().frontier())) {
                unverified.remove(exception.token());
            }
        }
        return Bound.of(range.getComplete().micros(), unverified).getLowestMicros() >= request.requiredMicros();
    }

    private final class Session {
        final long copyId = context.createRequestId();
        final SessionKey key;
        final RangeState range;
        final int copyCount;
        final boolean isSnapshot;
        final LongArrayList unsent = new LongArrayList();
        final LongConsumer applyListener = unsent::add;
        byte @Nullable [] nextRowKey;

        @Nullable
        CatchUpChunk lastChunk;

        Scheduler.Timer expiry = Scheduler.Timer.NONE;
        int chunkCount;

        Session(SessionKey key, RangeState range, long fromMicros) {
            this.key = key;
            this.range = range;
            this.copyCount = range.getCopyCount();
            this.isSnapshot = fromMicros < range.getHistory().getFloorMicros();
            if (isSnapshot) {
                nextRowKey = Keys.getTokenStart(context.getRing().getRanges().getFirstToken(range.getIndex()));
            } else {
                unsent.addAll(range.getHistory().getPositionsFrom(fromMicros));
            }
            range.findApplied(txn -> isSnapshot || txn.micros() >= fromMicros)
                    .forEach(txn -> unsent.add(txn.position()));
            range.addApplyListener(applyListener);
        }

        void serve(int chunkIndex) {
            expiry.cancel();
            expiry = context.getScheduler().schedule(2 * context.getSettings().requestTimeoutMicros(), this::close);
            if (lastChunk != null && lastChunk.chunkIndex() == chunkIndex) {
                context.getOutbox().send(key.receiver(), lastChunk);
            } else if (!range.isCurrent() || range.getCopyCount() != copyCount) {
                refuse();
            } else if (chunkIndex == chunkCount && !isReading()) {
                chunkCount++;
                readChunk(chunkIndex);
            }
        }

        long getOldestPosition() {
            return unsent.longStream().min().orElse(ReplicaState.NO_POSITION);
        }

        void close() {
            expiry.cancel();
            range.removeApplyListener(applyListener);
            sessions.remove(key, this);
        }

        /** A request for the next chunk can arrive meanwhile, if an earlier session of the same ID served this one. */
        private boolean isReading() {
            return chunkCount > (lastChunk == null ? 0 : lastChunk.chunkIndex() + 1);
        }

        private void refuse() {
            close();
            context.getOutbox().send(key.receiver(), new CatchUpRefusal(key.sessionId()));
        }

        /** If the chunk takes every unsent outcome and no rows remain, the copy ends with the range's state at this instant. */
        private void readChunk(int chunkIndex) {
            int unsentCount = unsent.size();
            Bound watermark = range.getWatermark();
            Bound complete = range.getComplete();
            int drainedEpoch = range.getDrainedEpoch();
            state.readApplied(
                    range,
                    unsent.subList(0, Math.min(unsentCount, MAX_OUTCOMES_PER_CHUNK))
                            .toLongArray(),
                    applied -> {
                        unsent.removeElements(0, applied.parts().size());
                        boolean isLast = nextRowKey == null && applied.parts().size() == unsentCount;

                        if (isLast) {
                            range.removeApplyListener(applyListener);
                            unsent.clear();
                        }
                        readRows(rows -> {
                            sendChunk(new CatchUpChunk(
                                    key.sessionId(),
                                    copyId,
                                    chunkIndex,
                                    isSnapshot,
                                    watermark,
                                    applied,
                                    rows,
                                    isLast,
                                    complete,
                                    drainedEpoch));
                        });
                    });
        }

        /** Many receivers at once would otherwise multiply the load on this node. */
        private void sendChunk(CatchUpChunk chunk) {
            long delayMicros =
                    throttle.reserve(Write.countBytes(chunk.rows()), loadMonitor.getLoad(), context.getNowMicros());
            context.getScheduler().schedule(delayMicros, () -> {
                lastChunk = chunk;
                context.getOutbox().send(key.receiver(), chunk);
            });
        }

        private void readRows(Consumer<List<Write.Put>> consumer) {
            if (nextRowKey == null) {
                consumer.accept(List.of());
                return;
            }
            byte[] endKey = Keys.getTokenEnd(context.getRing().getRanges().getLastToken(range.getIndex()));
            Span span = new Span(
                    nextRowKey,
                    endKey,
                    false,
                    Span.UNLIMITED,
                    context.getSettings().chunkBytes());
            state.readRows(range, List.of(span), pages -> {
                if (pages == null) {
                    refuse();
                    return;
                }
                Page page = pages.getFirst();
                nextRowKey = page.isTruncated()
                        ? Keys.getSuccessor(page.rows().getLast().key())
                        : null;
                consumer.accept(page.rows().stream()
                        .map(row -> new Write.Put(row.key(), row.value()))
                        .toList());
            });
        }
    }
}
