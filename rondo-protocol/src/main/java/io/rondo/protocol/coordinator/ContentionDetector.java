package io.rondo.protocol.coordinator;

import io.rondo.protocol.message.PreAccept;
import io.rondo.protocol.message.Refusal;
import io.rondo.protocol.runtime.Address;
import io.rondo.protocol.state.ReplicaState;
import io.rondo.protocol.state.TokenEntry;
import io.rondo.protocol.state.TokenState;
import io.rondo.protocol.txn.Ballot;
import io.rondo.protocol.txn.Definition;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;

/**
 * Marks a token as contended while more multi-token commands wait for it than can execute one after another. Single commands wait at
 * the token's replicas, and batched ones at its home, so some engine sees the whole queue in a cluster of any size. See journal/homes.md.
 */
public final class ContentionDetector {
    /** A chain of this length is slower than a batch at any round trip. */
    private static final int MAX_CHAIN_LENGTH = 12;

    /** A shorter chain gains nothing from the round trips of forwarding. */
    private static final int MIN_CHAIN_LENGTH = 3;

    /** Four commands on one token, each with a second token of its own. */
    private static final double MIN_COMMANDS_PER_TOKEN = 0.8;

    private final Batcher batcher;
    private final ReplicaState state;
    private final ContendedTokens contendedTokens;
    private final RequestGraph graph = new RequestGraph();
    private final Long2IntOpenHashMap requestCountsByToken = new Long2IntOpenHashMap();

    ContentionDetector(Batcher batcher) {
        this.batcher = batcher;
        this.state = batcher.coordinator.state;
        this.contendedTokens = batcher.contendedTokens;
    }

    /**
     * Reports this replica's contended tokens to the coordinator of {@code request}, and returns whether it has refused the vote. A
     * single command then goes to their home, and the home of a batch merges its group with theirs.
     */
    public boolean onPreAccept(Address sender, PreAccept request) {
        if (!request.mayYield()
                && (request.tokens().length == 1 || request.definition().hasAnchor())) {
            return false;
        }
        LongList reportedTokens = new LongArrayList(0);
        for (long token : request.tokens()) {
            examineChain(token, countExtraLinks(request.definition()));
            if (contendedTokens.contains(token)
                    && state.findRangeOfToken(token) != null
                    && (request.mayYield() || !isReplicaOfHome(sender.nodeId(), token))) {
                reportedTokens.add(token);
            }
        }
        batcher.hintSender.sendHints(sender, reportedTokens);
        if (reportedTokens.isEmpty() || !request.mayYield()) {
            return false;
        }
        for (long token : request.tokens()) {
            if (state.findRangeOfToken(token) != null) {
                batcher.coordinator.outbox.send(
                        sender, new Refusal(request.id(), Ballot.ZERO, token, new Refusal.Contended()));
            }
        }
        return true;
    }

    /**
     * Counts {@code request} until {@link #removeRequest}. A backlog at a home marks only a token that dominates its command, as a drop's
     * row does. Other tokens may wait because their home is too slow, so only {@link ContendedTokens#renewMembers} keeps them there.
     */
    void addRequest(Request request) {
        long[] tokens = request.command.getTokens();
        int maxCount = 0;
        int secondCount = 0;
        for (long token : tokens) {
            int count = requestCountsByToken.addTo(token, 1) + 1;
            secondCount = Math.max(secondCount, Math.min(maxCount, count));
            maxCount = Math.max(maxCount, count);
        }
        for (long token : tokens) {
            examineChain(token, 0);
            int count = requestCountsByToken.get(token);
            if (count >= secondCount * ContendedTokens.DOMINANCE_RATIO && isLong(token, count)) {
                contendedTokens.markToken(token, count);
            } else {
                contendedTokens.updateWeight(token, count);
            }
        }
        if (request.senderHomeToken == Request.NO_HOME_TOKEN) {
            graph.addRequest(request);
            if (maxCount > 1) {
                examineSample(request, maxCount);
            }
        }
        contendedTokens.linkTokens(tokens);
    }

    void removeRequest(Request request) {
        graph.removeRequest(request);
        for (long token : request.command.getTokens()) {
            if (requestCountsByToken.addTo(token, -1) == 1) {
                requestCountsByToken.remove(token);
            }
        }
    }

    /** Only a burst forms a group at once. A standing backlog is connected too, although single commands may drain it sooner. */
    private void examineSample(Request request, int maxCount) {
        long[] tokens = request.command.getTokens();
        for (long token : tokens) {
            int length = graph.getChainLength(token);
            if (length * ContendedTokens.DOMINANCE_RATIO > maxCount
                    && (length >= RequestGraph.LONG_CHAIN_LENGTH || isLong(token, length))) {
                contendedTokens.markToken(token, length);
            }
        }
        if (request.arrivalMicros - graph.getFirstArrivalMicros()
                        < batcher.settings.limits().longWaitMicros()
                && !contendedTokens.containsAny(tokens)
                && graph.isInLargeComponent(request)) {
            markAllTokens();
        }
    }

    /** Forms one group of the commands that have no home yet. Small groups would conflict with each other until they have merged. */
    private void markAllTokens() {
        LongList tokens = new LongArrayList();
        for (Request request : graph.getRequests()) {
            if (!contendedTokens.containsAny(request.command.getTokens())) {
                tokens.addElements(tokens.size(), request.command.getTokens());
            }
        }
        tokens.forEach(token -> contendedTokens.markToken(token, 0));
        contendedTokens.linkTokens(tokens.toLongArray());
    }

    /** Measures the chain that a transaction with {@code extraLinkCount} would join. A replica that lags has a backlog, and no chain. */
    private void examineChain(long token, int extraLinkCount) {
        TokenState tokenState = state.findToken(token);
        if (tokenState == null || !tokenState.getRange().isCurrent()) {
            return;
        }
        int length = 1;
        int maxExtraCount = extraLinkCount;
        for (TokenEntry entry = tokenState.getFirstPending(); entry != null; entry = entry.getNextPending()) {
            Definition definition = entry.getTxn().getDefinition();
            if (definition != null
                    && (definition.tokens().length > 1 || definition.hasAnchor())
                    && entry.getOutcome() == null) {
                length++;
                maxExtraCount = Math.max(maxExtraCount, countExtraLinks(definition));
            }
        }
        int weight = length + maxExtraCount;
        if (length >= MIN_CHAIN_LENGTH && isLong(token, weight)) {
            contendedTokens.markToken(token, weight);
        }
    }

    /**
     * A batch waits for the longest chain of all its tokens, so each doubling of its size counts as one more link. One with few commands on
     * each token saves nothing over single commands, and must not attract more of them.
     */
    private static int countExtraLinks(Definition definition) {
        int commandCount = definition.commands().size();
        return commandCount >= MIN_COMMANDS_PER_TOKEN * definition.tokens().length
                ? Integer.numberOfTrailingZeros(Integer.highestOneBit(commandCount))
                : 0;
    }

    /** Each link takes a round trip. */
    private boolean isLong(long token, int chainLength) {
        return chainLength >= MAX_CHAIN_LENGTH
                || (chainLength >= MIN_CHAIN_LENGTH
                        && chainLength * batcher.roundTrips.getSteadyRoundTripMicros(batcher.getShards(token))
                                >= batcher.settings.limits().maxChainMicros());
    }

    private boolean isReplicaOfHome(int nodeId, long token) {
        return batcher.getShards(contendedTokens.findHomeToken(new long[] {token}))
                .voters()
                .contains(nodeId);
    }
}
