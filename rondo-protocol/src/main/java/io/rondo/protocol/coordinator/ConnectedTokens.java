package io.rondo.protocol.coordinator;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** The tokens that the commands of a queue connect with those of its first command. */
final class ConnectedTokens {
    // These bound the processor time. A token that they leave out waits for a later batch.
    private static final int MAX_REQUEST_COUNT = 1024;
    private static final int MAX_PASS_COUNT = 4;

    private ConnectedTokens() {}

    static LongSet collectTokens(Request first, Collection<Request> requests) {
        List<Request> remaining =
                new ArrayList<>(requests.stream().limit(MAX_REQUEST_COUNT).toList());
        LongSet tokens = new LongOpenHashSet(first.command.getTokens());
        boolean hasGrown = true;
        for (int passCount = 0; hasGrown && passCount < MAX_PASS_COUNT; passCount++) {
            hasGrown = remaining.removeIf(request -> addIfConnected(tokens, request));
        }
        return tokens;
    }

    private static boolean addIfConnected(LongSet tokens, Request request) {
        boolean isConnected = request.hasAnyToken(tokens);
        if (isConnected) {
            tokens.addAll(LongArrayList.wrap(request.command.getTokens()));
        }
        return isConnected;
    }
}
