package io.rondo.protocol.coordinator;

import io.rondo.protocol.api.Failure;
import io.rondo.protocol.host.Event;
import io.rondo.protocol.message.Invalidate;
import io.rondo.protocol.message.Message;
import io.rondo.protocol.message.Outcome;
import io.rondo.protocol.message.StoreOutcome;
import io.rondo.protocol.ring.Shards;
import io.rondo.protocol.runtime.Retransmitter;
import io.rondo.protocol.txn.Definition;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Returns the requests of one {@link Proposal} to its listener: with their results, for a retry, or after their timeouts. */
final class ResultDelivery {
    private final Coordinator coordinator;
    private final Definition definition;
    private final List<Request> batch;
    private final ProposalListener listener;
    private final Proposal proposal;
    private final long startMicros;
    private final @Nullable DurabilityWait durabilityWait;
    private Event path = Event.COMMAND_RECOVERED;
    private List<Request> lostInputRequests = List.of();

    /** When the next request times out or, once all have, when the proposal ends. */
    private long deadlineMicros;

    private boolean hasTimedOut;

    ResultDelivery(
            Coordinator coordinator,
            Definition definition,
            Shards[] shards,
            List<Request> batch,
            ProposalListener listener,
            Proposal proposal) {
        this.coordinator = coordinator;
        this.definition = definition;
        this.batch = batch;
        this.listener = listener;
        this.proposal = proposal;
        this.startMicros = coordinator.scheduler.getNowMicros();
        this.durabilityWait = definition.hasMixedReplicaSets()
                ? new DurabilityWait(coordinator.outbox, definition, shards, batch)
                : null;
        this.deadlineMicros = getEarliestTimeoutMicros(batch);
    }

    static long getEarliestTimeoutMicros(List<Request> requests) {
        long micros = Long.MAX_VALUE;
        for (int index = 0; index < requests.size(); index++) {
            micros = Math.min(micros, requests.get(index).getTimeoutMicros());
        }
        return micros;
    }

    /** Requests that are within a hundredth of their timeout expire too, which bounds the number of timers. */
    static long getExpiryLimitMicros(Coordinator coordinator) {
        return coordinator.scheduler.getNowMicros() + coordinator.settings.requestTimeoutMicros() / 100;
    }

    /** Reports the {@code requests} that have timed out, and returns the next timeout, or {@link Long#MAX_VALUE}. */
    static long expireRequests(Coordinator coordinator, List<Request> requests, ProposalListener listener) {
        long limitMicros = getExpiryLimitMicros(coordinator);
        long nextMicros = Long.MAX_VALUE;
        for (Request request : requests) {
            if (request.getTimeoutMicros() > limitMicros) {
                nextMicros = Math.min(nextMicros, request.getTimeoutMicros());
            } else if (!request.isAnswered) {
                listener.onTimeout(request);
            }
        }
        return nextMicros;
    }

    void setPath(Event commitPath) {
        path = commitPath;
    }

    void markLostInput(List<Integer> commandIndexes) {
        lostInputRequests = commandIndexes.stream().map(batch::get).toList();
    }

    /** See {@link DurabilityWait#markStored}. */
    void markStored(long token) {
        if (durabilityWait != null) {
            durabilityWait.markStored(token);
        }
    }

    /** The time until the next request times out or, once all have, until the proposal ends. */
    long getRemainingMicros() {
        return deadlineMicros - coordinator.scheduler.getNowMicros();
    }

    /** Whether every request has timed out. */
    boolean hasTimedOut() {
        return hasTimedOut;
    }

    boolean isAwaitingDurability() {
        return durabilityWait != null && durabilityWait.hasStarted();
    }

    /** {@code waitMicros} have passed since the commit. */
    void onDecision(Message.ForTransaction decision, long waitMicros) {
        if (durabilityWait != null && decision instanceof Outcome && !(decision instanceof StoreOutcome)) {
            // Only a replicated outcome has another form.
            LongStream.of(definition.tokens()).forEach(durabilityWait::markStored);
        }
        if (isAwaitingDurability()) {
            releaseStoredRequests();
        } else if (decision instanceof Invalidate) {
            // A replica may have told only this coordinator, and the other tokens are blocked until they know.
            Invalidate invalidation = new Invalidate(definition.id(), definition.tokens());
            coordinator.outbox.broadcast(invalidation);
            listener.onInvalidated(batch);
            deliverOrHoldResults(invalidation, List.of());
        } else if (decision instanceof Outcome outcome
                && (hasTimedOut || !outcome.results().isEmpty())) {
            listener.onExecuted(batch, outcome, waitMicros);
            deliverOrHoldResults(outcome, outcome.results());
        }
    }

    void onStored(int nodeId, long[] tokens) {
        if (durabilityWait != null) {
            durabilityWait.countReply(nodeId, tokens);
            releaseStoredRequests();
        }
    }

    void discardReplies(int nodeId) {
        if (durabilityWait != null) {
            durabilityWait.discardReplies(nodeId);
        }
    }

    void resendDecision(Retransmitter.Retry retry) {
        if (durabilityWait != null && !predatesLoss()) {
            durabilityWait.resendDecision(retry);
        }
        releaseStoredRequests();
    }

    void expireRequestsIfDue() {
        if (!hasTimedOut && getRemainingMicros() <= 0) {
            long nextMicros = expireRequests(coordinator, getHeldRequests(), listener);
            hasTimedOut = nextMicros == Long.MAX_VALUE;
            deadlineMicros = Math.min(nextMicros, startMicros + coordinator.settings.getProposalLifetimeMicros());
        }
    }

    void endAfterTimeout() {
        proposal.finish();
        if (!isAwaitingDurability()) {
            listener.onEndAfterTimeout(batch);
        }
        listener.onResults(getHeldRequests(), List.of(), path);
    }

    private void deliverOrHoldResults(Message.ForTransaction decision, List<byte[]> results) {
        if (durabilityWait == null || hasTimedOut) {
            proposal.finish();
            deliverResults(batch, results);
            return;
        }
        durabilityWait.start(decision);
        proposal.restartTimeout();
        releaseStoredRequests();
    }

    /** The {@code requests} beyond {@code results} did not run, and those with a lost input never can. */
    private void deliverResults(List<Request> requests, List<byte[]> results) {
        for (int index = results.size(); index < requests.size(); index++) {
            Request request = requests.get(index);
            if (!request.isAnswered && lostInputRequests.contains(request)) {
                request.fail(Failure.UNAVAILABLE);
            }
        }
        listener.onResults(requests, results, path);
    }

    private void releaseStoredRequests() {
        if (durabilityWait != null && durabilityWait.hasStarted() && !predatesLoss()) {
            durabilityWait.releaseRequests(this::deliverResults);
            if (durabilityWait.getHeldRequests().isEmpty()) {
                proposal.finish();
            }
        }
    }

    /** The requests that the listener has not received back. */
    private List<Request> getHeldRequests() {
        return durabilityWait == null ? batch : durabilityWait.getHeldRequests();
    }

    /** Whether the replicas may hold the outcome of dropped commands, and not the one that this proposal has. */
    private boolean predatesLoss() {
        return coordinator.ring.predatesLoss(definition.id(), definition.tokens());
    }
}
