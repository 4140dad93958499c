package io.rondo.protocol.runtime;

import io.rondo.protocol.ring.Ranges;
import io.rondo.protocol.txn.TxnId;

/** Which engine this is, and the source of the numbers that make its transactions and requests unique. */
public final class Identity {
    private final Address address;
    private final int incarnation;
    private final int loopCount;
    private long sequenceCount;

    public Identity(Address address, int incarnation, int loopCount) {
        this.address = address;
        this.incarnation = incarnation;
        this.loopCount = loopCount;
    }

    public Address getAddress() {
        return address;
    }

    public int getNodeId() {
        return address.nodeId();
    }

    public int getIncarnation() {
        return incarnation;
    }

    public int getLoopIndex() {
        return address.loopIndex();
    }

    public int getLoopCount() {
        return loopCount;
    }

    public boolean ownsRange(int range) {
        return Ranges.getLoopIndex(range, loopCount) == getLoopIndex();
    }

    /** A rising number that is unique in this incarnation of the node. */
    public long createSequence() {
        return TxnId.createSequence(++sequenceCount, getLoopIndex());
    }

    /** A number that no reply to an earlier incarnation carries, unless that is 2^12 restarts ago. */
    public long createRequestId() {
        return (long) incarnation << 52 | ++sequenceCount;
    }
}
