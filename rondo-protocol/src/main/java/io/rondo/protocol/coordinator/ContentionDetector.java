package io.rondo.protocol.coordinator;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/**
 * Finds contended tokens among the latest unanswered multi-token commands of an engine. Older ones are ignored, because any backlog that is
 * long enough has conflicts, although its commands would not meet.
 */
final class ContentionDetector {
    /** A token is contended once this many commands have it. */
    static final int CHAIN_LENGTH = 4;

    /** So are the tokens that connect this many commands. That takes fewer than about four tokens in use for each of the latest commands. */
    private static final int GROUP_SIZE = 16;

    /**
     * A command marks no token whose chain is this many times shorter than its longest. A buyer in a drop would otherwise join the group,
     * and move its home token away from the drop's row. See journal/hot-rows.md.
     */
    private static final int MAX_CHAIN_RATIO = 8;

    private static final int MAX_REQUEST_COUNT = 512;

    private final ContendedTokens contendedTokens;
    private final SequencedSet<Request> requests = new LinkedHashSet<>();
    private final Long2ObjectMap<ArrayDeque<Request>> requestsByToken = new Long2ObjectOpenHashMap<>();

    ContentionDetector(ContendedTokens contendedTokens) {
        this.contendedTokens = contendedTokens;
    }

    void addRequest(Request request) {
        if (requests.size() == MAX_REQUEST_COUNT) {
            removeRequest(requests.getFirst());
        }
        requests.add(request);
        int maxChainLength = 0;
        for (long token : request.command.getTokens()) {
            ArrayDeque<Request> chain = requestsByToken.computeIfAbsent(token, _ -> new ArrayDeque<>(1));
            chain.add(request);
            maxChainLength = Math.max(maxChainLength, chain.size());
        }
        if (maxChainLength > 1) {
            markSharedTokens(request, maxChainLength);
        }
    }

    private void markSharedTokens(Request request, int maxChainLength) {
        int sharedCount = 0;
        for (long token : request.command.getTokens()) {
            int chainLength = requestsByToken.get(token).size();
            if (chainLength > 1 && chainLength * MAX_CHAIN_RATIO > maxChainLength) {
                sharedCount++;
                if (chainLength >= CHAIN_LENGTH) {
                    contendedTokens.markToken(token);
                }
            }
        }
        if (sharedCount > (maxChainLength >= CHAIN_LENGTH ? 1 : 0)) {
            markGroupIfLarge(request);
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

    /** Searches breadth first through shared tokens. */
    private void markGroupIfLarge(Request first) {
        List<Request> group = new ArrayList<>(List.of(first));
        LongArrayList sharedTokens = new LongArrayList();
        for (int index = 0; index < group.size() && group.size() < GROUP_SIZE; index++) {
            for (long token : group.get(index).command.getTokens()) {
                ArrayDeque<Request> chain = requestsByToken.get(token);
                if (chain.size() > 1 && sharedTokens.size() < GROUP_SIZE && !sharedTokens.contains(token)) {
                    sharedTokens.add(token);
                    chain.stream()
                            .limit(GROUP_SIZE)
                            .filter(other -> !group.contains(other))
                            .toList()
                            .forEach(group::add);
                }
            }
        }
        if (group.size() >= GROUP_SIZE) {
            contendedTokens.markGroup(sharedTokens.toLongArray(), Request.NO_HOME_TOKEN);
        }
    }
}
