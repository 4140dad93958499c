package io.rondo.protocol.runtime;

import io.rondo.protocol.Settings;
import io.rondo.protocol.host.Event;
import io.rondo.protocol.host.Observer;
import io.rondo.protocol.message.Message;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongMaps;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntSet;

/**
 * Decides when a request is repeated, and to whom. The delay starts at the measured timeout, and doubles with every second
 * attempt. A repetition goes only to a peer that has responded to a later ping, so it replaces a lost message and never lengthens a
 * queue. See journal/overload.md.
 */
public final class Retransmitter {
    private static final int ATTEMPTS_PER_DOUBLING = 2;
    private static final int MAX_DOUBLING_COUNT = 10;

    private final Scheduler scheduler;
    private final FailureDetector failureDetector;
    private final FlowControl flowControl;
    private final Outbox outbox;
    private final Observer observer;
    private final long maxDelayMicros;

    public Retransmitter(
            Settings settings,
            Scheduler scheduler,
            FailureDetector failureDetector,
            FlowControl flowControl,
            Outbox outbox,
            Observer observer) {
        this.scheduler = scheduler;
        this.failureDetector = failureDetector;
        this.flowControl = flowControl;
        this.outbox = outbox;
        this.observer = observer;
        this.maxDelayMicros = settings.getMaxTimeoutMicros() / 2;
    }

    /** Creates the timer of a request that is sent now. */
    public Retry createRetry(Runnable onTimeout) {
        return new Retry(onTimeout);
    }

    /** The delay after {@code attemptCount} attempts that have timed out. */
    public long getDelayMicros(long timeoutMicros, int attemptCount) {
        int doublingCount = Math.min(attemptCount / ATTEMPTS_PER_DOUBLING, MAX_DOUBLING_COUNT);
        return Math.min(timeoutMicros << doublingCount, getMaxDelayMicros(timeoutMicros));
    }

    /** The delay for a request that is expensive to repeat. */
    public long getMaxDelayMicros(long timeoutMicros) {
        return Math.max(timeoutMicros, maxDelayMicros);
    }

    /** The retransmission timer of one request. */
    public final class Retry implements Runnable {
        private final Runnable onTimeout;
        private Scheduler.Timer timer = Scheduler.Timer.NONE;
        private long sentMicros = scheduler.getNowMicros();
        /** By node ID, the time of the last repetition since {@link #sentMicros}. */
        private Int2LongMap resentMicrosByNode = Int2LongMaps.EMPTY_MAP;

        private int timeoutCount;

        private Retry(Runnable onTimeout) {
            this.onTimeout = onTimeout;
        }

        public int getTimeoutCount() {
            return timeoutCount;
        }

        public void schedule(long timeoutMicros) {
            schedule(timeoutMicros, Long.MAX_VALUE);
        }

        /** Starts the timer again. It runs after the current delay, but within {@code limitMicros}. */
        public void schedule(long timeoutMicros, long limitMicros) {
            timer.cancel();
            timer = scheduler.schedule(Math.min(getDelayMicros(timeoutMicros, timeoutCount), limitMicros), this);
        }

        /** Stops the timer, and returns to the shortest delay. */
        public void cancel() {
            timer.cancel();
            timeoutCount = 0;
        }

        /** Notes that the caller sends a request for the first time. */
        public void markSent() {
            sentMicros = scheduler.getNowMicros();
            resentMicrosByNode = Int2LongMaps.EMPTY_MAP;
        }

        /** Sends {@code request} to those of {@code nodeIds} that should have responded, and returns whether there are any. */
        public boolean resend(IntSet nodeIds, Message request) {
            boolean isResent = false;
            for (int nodeId : nodeIds.toIntArray()) {
                if (tryStartResend(nodeId)) {
                    outbox.send(nodeId, request);
                    isResent = true;
                }
            }
            return isResent;
        }

        /** Sends {@code reply} again, unless the last copy may still be in transit. */
        public void resend(Address receiver, Message.Reply reply) {
            if (tryStartResend(receiver.nodeId())) {
                outbox.send(receiver, reply);
            }
        }

        private boolean tryStartResend(int nodeId) {
            long lastSentMicros = resentMicrosByNode.getOrDefault(nodeId, sentMicros);
            if (!flowControl.hasProcessed(nodeId, lastSentMicros)) {
                observer.countEvent(Event.RETRANSMISSION_DEFERRED);
                flowControl.requestAcknowledgement(nodeId, lastSentMicros);
                return false;
            }
            // A ping passes only one event loop of the peer, and the request may be queued at another.
            if (scheduler.getNowMicros() - lastSentMicros < failureDetector.getExplainedBusySilenceMicros(nodeId)) {
                return false;
            }
            observer.countEvent(Event.RETRANSMISSION_SENT);
            resentMicrosByNode = new Int2LongOpenHashMap(resentMicrosByNode);
            resentMicrosByNode.put(nodeId, scheduler.getNowMicros());
            return true;
        }

        @Override
        public void run() {
            timeoutCount++;
            onTimeout.run();
        }
    }
}
