package io.rondo.protocol.runtime;

import io.rondo.protocol.message.Message;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.protocol.ring.Ring;
import io.rondo.protocol.txn.TxnId;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import org.jspecify.annotations.Nullable;

/** Finds the tokens of a message on which each node votes. It keeps its last index, because one message goes to many nodes in a row. */
final class SliceIndex {
    private final Ring ring;
    private final Int2ObjectMap<IntList> indexesByNodeId = new Int2ObjectLinkedOpenHashMap<>();
    private long[] indexedTokens = {};
    private @Nullable TxnId indexedId;
    private int indexedEpoch;

    SliceIndex(Ring ring) {
        this.ring = ring;
    }

    /** The slice of {@code message} for {@code nodeId}, or null if that votes on none of its tokens. */
    @Nullable
    Message findSlice(Message.Sliceable message, int nodeId) {
        IntList indexes = getIndex(message).get(nodeId);
        return indexes == null ? null : message.select(indexes.toIntArray());
    }

    int[] listNodeIds(Message.Sliceable message) {
        return getIndex(message).keySet().toIntArray();
    }

    private Int2ObjectMap<IntList> getIndex(Message.Sliceable message) {
        long[] tokens = message.tokens();
        if (tokens != indexedTokens || !message.id().equals(indexedId) || ring.getEpoch() != indexedEpoch) {
            indexedId = message.id();
            indexedTokens = tokens;
            indexedEpoch = ring.getEpoch();
            indexesByNodeId.clear();
            for (int index = 0; index < tokens.length; index++) {
                NodeSet voters = ring.getShards(
                                ring.getRange(tokens[index]), message.id().getEpoch())
                        .voters();
                for (int voter = 0; voter < voters.size(); voter++) {
                    indexesByNodeId
                            .computeIfAbsent(voters.get(voter), _ -> new IntArrayList())
                            .add(index);
                }
            }
        }
        return indexesByNodeId;
    }
}
