package io.rondo.protocol.coordinator;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;

/**
 * The latest unanswered multi-token commands of an engine's own clients, connected by their tokens. They are a sample of the cluster's
 * load, so a large component shows that few tokens are in use, before any replica has seen a chain. Older commands are ignored, because
 * any backlog that is long enough is connected.
 */
final class RequestGraph {
    private static final int MAX_REQUEST_COUNT = 512;

    /** A component is large if it has this many commands, and one of each so many. */
    private static final int MIN_COMPONENT_SIZE = 16;

    /** So many commands of the sample show that a token is contended, and prove nothing about their other tokens. */
    static final int LONG_CHAIN_LENGTH = 8;

    private final SequencedSet<Request> requests = new LinkedHashSet<>();
    private final Long2ObjectMap<ArrayDeque<Request>> requestsByToken = new Long2ObjectOpenHashMap<>();

    void addRequest(Request request) {
        if (requests.size() == MAX_REQUEST_COUNT) {
            removeRequest(requests.getFirst());
        }
        requests.add(request);
        for (long token : request.command.getTokens()) {
            requestsByToken.computeIfAbsent(token, _ -> new ArrayDeque<>(1)).add(request);
        }
    }

    void removeRequest(Request request) {
        if (requests.remove(request)) {
            for (long token : request.command.getTokens()) {
                ArrayDeque<Request> chain = requestsByToken.get(token);
                chain.remove(request);
                if (chain.isEmpty()) {
                    requestsByToken.remove(token);
                }
            }
        }
    }

    /** {@code token} must be one of a request in the graph. */
    int getChainLength(long token) {
        return requestsByToken.get(token).size();
    }

    long getFirstArrivalMicros() {
        return requests.getFirst().arrivalMicros;
    }

    boolean isInLargeComponent(Request request) {
        Set<Request> component = new HashSet<>();
        LongList tokens = new LongArrayList(request.command.getTokens());
        for (int index = 0; index < tokens.size(); index++) {
            ArrayDeque<Request> chain = requestsByToken.get(tokens.getLong(index));
            if (chain.size() < LONG_CHAIN_LENGTH) {
                chain.stream()
                        .filter(component::add)
                        .forEach(other -> tokens.addElements(tokens.size(), other.command.getTokens()));
            }
        }
        return component.size() >= Math.max(MIN_COMPONENT_SIZE, requests.size() / MIN_COMPONENT_SIZE);
    }

    Iterable<Request> getRequests() {
        return requests;
    }
}
