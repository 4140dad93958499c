package io.rondo.protocol.coordinator;

import io.rondo.protocol.message.Fetch;
import io.rondo.protocol.message.Invalidate;
import io.rondo.protocol.message.Message;
import io.rondo.protocol.message.Outcome;
import io.rondo.protocol.ring.Shards;
import io.rondo.protocol.ring.Tally;
import io.rondo.protocol.runtime.Outbox;
import io.rondo.protocol.runtime.Retransmitter;
import io.rondo.protocol.txn.Definition;
import io.rondo.protocol.txn.Timestamp;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Holds each request of a batch with mixed replica sets until one of the request's own ranges stores the outcome or the invalidation.
 * Before that, the loss of a range that the request does not need could change its result, or run it after all.
 */
final class DurabilityWait {
    private final Outbox outbox;
    private final Definition definition;
    private final Shards[] shards;
    private final Tally stored;
    private List<Request> heldRequests;
    /** The results of the first {@link #heldRequests}. The others did not run. */
    private List<byte[]> heldResults = List.of();

    private Message.@Nullable ForTransaction decision;
    private int attemptCount;

    DurabilityWait(Outbox outbox, Definition definition, Shards[] shards, List<Request> batch) {
        this.outbox = outbox;
        this.definition = definition;
        this.shards = shards;
        this.stored = new Tally(definition.tokens(), shards);
        this.heldRequests = batch;
    }

    /** Starts with an {@link Outcome} or an {@link Invalidate} that has been sent to the replicas. */
    void start(Message.ForTransaction sentDecision) {
        decision = sentDecision;
        heldResults = sentDecision instanceof Outcome outcome ? outcome.results() : List.of();
        requestConfirmations();
    }

    boolean hasStarted() {
        return decision != null;
    }

    List<Request> getHeldRequests() {
        return heldRequests;
    }

    void countReply(int nodeId, long[] tokens) {
        for (long token : tokens) {
            stored.add(token, nodeId);
        }
    }

    void discardReplies(int nodeId) {
        stored.removeAnswers(nodeId);
    }

    /** Records a proof that a majority of {@code token} knows the fate of the transaction. */
    void markStored(long token) {
        shards[definition.indexOf(token)].voters().stream().forEach(nodeId -> stored.add(token, nodeId));
    }

    void resendDecision(Retransmitter.Retry retry) {
        if (decision != null && retry.resend(stored.getMissingNodes(), decision)) {
            requestConfirmations();
        }
    }

    /** Passes the requests whose wait is over to {@code consumer}, with the results of those that ran. */
    void releaseRequests(BiConsumer<List<Request>, List<byte[]>> consumer) {
        List<Request> requests = heldRequests;
        List<byte[]> results = heldResults;
        List<Request> releasedRequests = new ArrayList<>();
        List<byte[]> releasedResults = new ArrayList<>();
        heldRequests = new ArrayList<>();
        heldResults = new ArrayList<>();
        for (int index = 0; index < requests.size(); index++) {
            boolean isReleased =
                    LongStream.of(requests.get(index).command.getTokens()).anyMatch(this::isStored);
            (isReleased ? releasedRequests : heldRequests).add(requests.get(index));
            if (index < results.size()) {
                (isReleased ? releasedResults : heldResults).add(results.get(index));
            }
        }
        consumer.accept(releasedRequests, releasedResults);
    }

    /**
     * Replicas acknowledge an outcome by themselves, and an invalidation only in answer to a fetch. A request needs one of its tokens,
     * so each attempt fetches another one, and requests share it where they can.
     */
    private void requestConfirmations() {
        if (!(decision instanceof Invalidate)) {
            return;
        }
        LongSet fetchedTokens = new LongOpenHashSet();
        for (Request request : heldRequests) {
            long[] tokens = request.command.getTokens();
            long token = tokens[attemptCount % tokens.length];
            if ((attemptCount > 0 || !request.hasAnyToken(fetchedTokens))
                    && !isStored(token)
                    && fetchedTokens.add(token)) {
                int index = definition.indexOf(token);
                outbox.sendToVoters(
                        shards[index],
                        shards[index].getFullMask() & ~stored.getMask(index),
                        new Fetch(token, List.of(definition.id()), Timestamp.ZERO, Timestamp.ZERO));
            }
        }
        attemptCount++;
    }

    private boolean isStored(long token) {
        int index = definition.indexOf(token);
        return shards[index].hasMajority(stored.getMask(index));
    }
}
