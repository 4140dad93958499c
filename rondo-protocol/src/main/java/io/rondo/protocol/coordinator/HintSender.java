package io.rondo.protocol.coordinator;

import io.rondo.protocol.message.HomeHint;
import io.rondo.protocol.message.HomeHints;
import io.rondo.protocol.runtime.Address;
import io.rondo.protocol.runtime.Outbox;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongCollection;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;

/** Sends {@link HomeHints}. A lost one is replaced by the next, so none is repeated. */
final class HintSender {
    private final Batcher batcher;
    private final Outbox outbox;
    private final Int2ObjectMap<LongSet> unpublishedByNodeId = new Int2ObjectOpenHashMap<>();

    HintSender(Batcher batcher) {
        this.batcher = batcher;
        this.outbox = batcher.coordinator.outbox;
    }

    /** Sends the hints for {@code tokens} to their replicas, at the end of this iteration. */
    void publishHints(LongList tokens) {
        if (unpublishedByNodeId.isEmpty() && !tokens.isEmpty()) {
            batcher.scheduler.defer(() -> {
                unpublishedByNodeId.forEach(
                        (nodeId, ownTokens) -> sendHints(nodeId, ownTokens.toLongArray(), ownTokens));
                unpublishedByNodeId.clear();
            });
        }
        for (long token : tokens) {
            batcher.getShards(token).voters().stream()
                    .forEach(nodeId -> unpublishedByNodeId
                            .computeIfAbsent(nodeId, _ -> new LongOpenHashSet())
                            .add(token));
        }
    }

    /** Sends the hints for {@code tokens} to the event loops of {@code nodeId} that own {@code routingTokens}. */
    void sendHints(int nodeId, long[] routingTokens, LongCollection tokens) {
        List<HomeHint> hints = createHints(tokens);
        if (!hints.isEmpty()) {
            outbox.send(nodeId, new HomeHints(routingTokens, hints));
        }
    }

    void sendHints(Address receiver, LongCollection tokens) {
        List<HomeHint> hints = createHints(tokens);
        if (!hints.isEmpty()) {
            outbox.send(receiver, new HomeHints(new long[0], hints));
        }
    }

    private List<HomeHint> createHints(LongCollection tokens) {
        return !tokens.isEmpty() && batcher.ring.getFeatureLevel().supportsRelease08()
                ? batcher.contendedTokens.createHints(tokens)
                : List.of();
    }
}
