package io.rondo.membership.message;

import io.netty.buffer.ByteBuf;
import io.rondo.protocol.codec.Wire;

/**
 * What a node knows about its cluster time.
 *
 * @param ballot the ballot that proposed the time, or 0 for the time of the founding
 * @param promisedBallot the node helps to settle no lower ballot; 0 while it helps to settle none
 * @param limitMicros the cluster time up to which the time is confirmed
 */
public record ClockState(long ballot, Status status, long promisedBallot, long limitMicros) {
    /** Ordered by how much the node knows. The ordinal is stored and sent. */
    public enum Status {
        /** The node has not counted an outage, so it may be behind the time of its ballot. */
        RESUMED,
        /** It has the time of its ballot. */
        PROPOSED,
        /** A majority of every range has also accepted that, so no node can use a later time. */
        SETTLED
    }

    public static ClockState readFrom(ByteBuf buffer) {
        return new ClockState(
                Wire.readVarint(buffer),
                Status.values()[buffer.readByte()],
                Wire.readVarint(buffer),
                buffer.readLong());
    }

    @SuppressWarnings("EnumOrdinal")
    public void writeTo(ByteBuf buffer) {
        Wire.writeVarint(buffer, ballot);
        Wire.writeVarint(buffer.writeByte(status.ordinal()), promisedBallot);
        buffer.writeLong(limitMicros);
    }
}
