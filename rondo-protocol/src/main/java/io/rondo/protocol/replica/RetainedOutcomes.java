package io.rondo.protocol.replica;

import io.rondo.protocol.Settings;
import io.rondo.protocol.message.Outcome;
import io.rondo.protocol.ring.Ring;
import io.rondo.protocol.runtime.Address;
import io.rondo.protocol.runtime.Outbox;
import io.rondo.protocol.runtime.Scheduler;
import io.rondo.protocol.runtime.TransferThrottle;
import io.rondo.protocol.state.RangeState;
import io.rondo.protocol.state.ReplicaState;
import io.rondo.protocol.txn.TxnId;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.stream.LongStream;

/**
 * Keeps the outcomes that did not come from their coordinator, until that has sent its own or a request timeout has passed. A watermark can evict a transaction sooner, and a
 * coordinator that has missed the results could then not answer its clients.
 */
public final class RetainedOutcomes {
    private static final long MAX_BYTES = 4 << 20;
    /** The approximate heap of an outcome without its writes and results. */
    private static final long BYTES_PER_TOKEN = 512;

    private record Entry(Outcome outcome, long byteCount, long expiryMicros) {}

    private final Ring ring;
    private final Scheduler scheduler;
    private final TransferThrottle throttle;
    private final Outbox outbox;
    private final ReplicaState state;
    private final long lifetimeMicros;
    /** Oldest first. */
    private final SequencedMap<TxnId, Entry> entries = new LinkedHashMap<>();

    private Scheduler.Timer timer = Scheduler.Timer.NONE;
    private long totalBytes;

    public RetainedOutcomes(
            Settings settings,
            Ring ring,
            Scheduler scheduler,
            TransferThrottle throttle,
            Outbox outbox,
            ReplicaState state) {
        this.ring = ring;
        this.throttle = throttle;
        this.outbox = outbox;
        this.state = state;
        this.scheduler = scheduler;
        this.lifetimeMicros = settings.requestTimeoutMicros();
    }

    public void onOutcome(Address sender, Outcome outcome) {
        if (outcome.results().isEmpty()
                || sender.equals(Address.ofCoordinator(outcome.id()))
                || entries.containsKey(outcome.id())) {
            return;
        }
        long byteCount = TransferThrottle.countBytes(outcome) + BYTES_PER_TOKEN * outcome.tokens().length;
        if (byteCount <= MAX_BYTES) {
            entries.put(outcome.id(), new Entry(outcome, byteCount, scheduler.getNowMicros() + lifetimeMicros));
            totalBytes += byteCount;
            evictEntries();
        }
    }

    /** Notes that the coordinator of {@code id} has executed it, and so has the results. */
    public void removeOutcome(TxnId id) {
        Entry entry = entries.isEmpty() ? null : entries.remove(id);
        if (entry != null) {
            totalBytes -= entry.byteCount();
        }
    }

    /** Sends the outcome of {@code id} if that is evicted, and {@code sender} is its coordinator. */
    public void onRequest(Address sender, TxnId id) {
        Entry entry = entries.isEmpty() ? null : entries.get(id);
        if (entry != null
                && sender.equals(Address.ofCoordinator(id))
                && LongStream.of(entry.outcome().tokens()).anyMatch(token -> isEvicted(id, token))
                && !ring.predatesLoss(id, entry.outcome().tokens())
                && throttle.tryStartReply(sender, entry.outcome())) {
            outbox.send(sender, entry.outcome());
        }
    }

    private boolean isEvicted(TxnId id, long token) {
        RangeState range = state.findRangeOfToken(token);
        return range != null && state.hasNoRecord(range, id, token);
    }

    private void evictEntries() {
        while (!entries.isEmpty()
                && (totalBytes > MAX_BYTES
                        || entries.firstEntry().getValue().expiryMicros() <= scheduler.getNowMicros())) {
            totalBytes -= entries.pollFirstEntry().getValue().byteCount();
        }
        if (!entries.isEmpty() && !timer.isScheduled()) {
            timer = scheduler.schedule(lifetimeMicros, this::evictEntries);
        }
    }
}
