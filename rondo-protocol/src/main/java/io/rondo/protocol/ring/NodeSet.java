package io.rondo.protocol.ring;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An immutable, ordered set of node IDs, which are positive and never reused. */
public final class NodeSet {
    public static final NodeSet EMPTY = of();

    private final int[] nodeIds;

    private NodeSet(int[] nodeIds) {
        this.nodeIds = nodeIds;
    }

    public static NodeSet of(int... nodeIds) {
        int[] distinct = new IntOpenHashSet(nodeIds).toIntArray();
        Arrays.sort(distinct);
        return new NodeSet(distinct);
    }

    public int size() {
        return nodeIds.length;
    }

    public int get(int index) {
        return nodeIds[index];
    }

    /** The index of {@code nodeId}, or -1. */
    public int indexOf(int nodeId) {
        for (int index = 0; index < nodeIds.length; index++) {
            if (nodeIds[index] == nodeId) {
                return index;
            }
        }
        return -1;
    }

    public boolean contains(int nodeId) {
        return indexOf(nodeId) >= 0;
    }

    public boolean containsAny(IntPredicate nodeFilter) {
        for (int nodeId : nodeIds) {
            if (nodeFilter.test(nodeId)) {
                return true;
            }
        }
        return false;
    }

    public IntStream stream() {
        return IntStream.of(nodeIds);
    }

    public NodeSet union(NodeSet other) {
        if (nodeIds.length == 0 || other.containsAll(this)) {
            return other;
        }
        return containsAll(other)
                ? this
                : of(IntStream.concat(stream(), other.stream()).toArray());
    }

    private boolean containsAll(NodeSet other) {
        for (int nodeId : other.nodeIds) {
            if (!contains(nodeId)) {
                return false;
            }
        }
        return true;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof NodeSet set && Arrays.equals(nodeIds, set.nodeIds);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(nodeIds);
    }

    @Override
    public String toString() {
        return Arrays.toString(nodeIds);
    }
}
