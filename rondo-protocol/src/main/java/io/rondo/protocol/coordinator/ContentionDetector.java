package io.rondo.protocol.coordinator;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;

/**
 * Finds contended tokens among the latest unanswered multi-token commands of an engine. Older ones are ignored, because any backlog that is
 * long enough has conflicts, although its commands would not meet.
 */
final class ContentionDetector {
    /** A token is contended once this many commands have it, and one of each {@link #COMMANDS_PER_CHAIN_LINK}. */
    static final int CHAIN_LENGTH = 4;

    private static final int COMMANDS_PER_CHAIN_LINK = 64;

    /** The commands that other tokens must connect to show that few tokens are in use. */
    private static final int GROUP_SIZE = 16;

    /** One of so many commands must then also be connected, or already in their group. */
    private static final int COMMANDS_PER_CONFLICT = 16;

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
                if (chainLength >= getMinChainLength()) {
                    contendedTokens.markToken(token);
                }
            }
        }
        long[] tokens = request.command.getTokens();
        if (sharedCount <= (maxChainLength >= getMinChainLength() ? 1 : 0)) {
            return;
        } else if (contendedTokens.selectContended(tokens).length < tokens.length) {
            markAllIfConnected(tokens);
        } else {
            contendedTokens.mergeGroups(tokens, Request.NO_HOME_TOKEN);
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

    private int getMinChainLength() {
        return Math.max(CHAIN_LENGTH, requests.size() / COMMANDS_PER_CHAIN_LINK);
    }

    /**
     * Marks the tokens of all commands that no other group has, because batches that conflict with single commands and with each other are far slower than either alone.
     * The search passes over a token with a long chain, whose commands prove nothing about their other tokens.
     */
    private void markAllIfConnected(long[] firstTokens) {
        Set<Request> group = new HashSet<>();
        LongArrayList tokens = new LongArrayList(firstTokens);
        for (int index = 0; index < tokens.size(); index++) {
            ArrayDeque<Request> chain = requestsByToken.get(tokens.getLong(index));
            if (chain.size() < MAX_REQUEST_COUNT / COMMANDS_PER_CHAIN_LINK) {
                chain.stream()
                        .filter(group::add)
                        .forEach(request -> tokens.addElements(tokens.size(), request.command.getTokens()));
            }
        }
        if (group.size() < GROUP_SIZE) {
            return;
        }
        long homeToken = contendedTokens.findHomeToken(tokens.toLongArray());
        for (Request request : requests) {
            long otherHomeToken = contendedTokens.findHomeToken(request.command.getTokens());
            if (otherHomeToken == Request.NO_HOME_TOKEN || otherHomeToken == homeToken) {
                tokens.addElements(tokens.size(), request.command.getTokens());
            }
            if (otherHomeToken != Request.NO_HOME_TOKEN && otherHomeToken == homeToken) {
                group.add(request);
            }
        }
        if (group.size() >= requests.size() / COMMANDS_PER_CONFLICT) {
            contendedTokens.markGroup(tokens.toLongArray(), Request.NO_HOME_TOKEN);
        }
    }
}
