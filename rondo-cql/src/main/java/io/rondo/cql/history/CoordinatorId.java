package io.rondo.cql.history;

/** One process of a node. */
public record CoordinatorId(int nodeId, int incarnation) {
    static final int ENCODED_LENGTH = 7;

    private static final int NODE_ID_BITS = 24;

    static CoordinatorId decode(long bits) {
        return new CoordinatorId((int) (bits & ((1 << NODE_ID_BITS) - 1)), (int) (bits >>> NODE_ID_BITS));
    }

    long encode() {
        return Integer.toUnsignedLong(incarnation) << NODE_ID_BITS | nodeId;
    }
}
