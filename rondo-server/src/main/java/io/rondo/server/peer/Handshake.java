package io.rondo.server.peer;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.DecoderException;
import io.rondo.membership.rollback.Progress;
import io.rondo.membership.state.Address;
import io.rondo.membership.state.Encoding;
import io.rondo.protocol.codec.Wire;
import io.rondo.protocol.message.MessageCodec;
import io.rondo.server.config.NodeConfig;
import java.util.List;
import java.util.UUID;

/**
 * The first frame in each direction of a connection. The initiator sends nothing else until it has the answer.
 *
 * @param messageVersion the sender's highest; once decoded, the highest that both sides support
 * @param nodeId 0 on a control connection, and from a node that is not a member
 * @param loopIndex the sender's event loop for this connection, or {@link #CONTROL}
 * @param destinationNodeId the node that the sender expects at the other end
 * @param observed what the sender has seen of that node, from which the node learns whether its disk was rolled back
 * @param epoch the newest topology epoch that the sender knows
 * @param schemaVersion the version of the schema that the sender stores
 * @param endpoints the addresses of the sender and of the destination in the sender's directory; empty without an identity
 */
record Handshake(
        int messageVersion,
        Status status,
        UUID clusterId,
        int nodeId,
        int incarnation,
        long runId,
        int loopIndex,
        int loopCount,
        int destinationNodeId,
        Progress observed,
        int epoch,
        long schemaVersion,
        List<Address> endpoints) {
    static final int CONTROL = -1;

    static final String UPGRADE_STEP =
            "Release 0.8.0 runs only beside a completely upgraded 0.7.0. Upgrade every node to 0.7.0"
                    + " first, or stop all nodes and start them with 0.8.0";

    private static final int MAGIC = 0x524f4e44;
    private static final int TRANSPORT_VERSION = 2;

    /** The order is part of the wire format. */
    enum Status {
        READY,
        /** The sender runs no engines yet. The connection only exchanges {@link #observed}. */
        NOT_READY,
        WRONG_CLUSTER,
        WRONG_NODE,
        /** The receiver has been removed from the cluster. */
        REMOVED
    }

    /** A handshake without an identity: that of a control connection, or a refusal. */
    static Handshake createAnonymous(Status status) {
        return new Handshake(
                MessageCodec.VERSION, status, new UUID(0, 0), 0, 0, 0, CONTROL, 1, 0, Progress.NONE, 0, 0, List.of());
    }

    ByteBuf encodeFrame() {
        ByteBuf frame = FrameCodec.startFrame(128)
                .writeInt(MAGIC)
                .writeShort(TRANSPORT_VERSION)
                .writeShort(messageVersion)
                .writeShort(MessageCodec.LOWEST_VERSION)
                .writeByte(status.ordinal())
                .writeLong(clusterId.getMostSignificantBits())
                .writeLong(clusterId.getLeastSignificantBits())
                .writeInt(nodeId)
                .writeInt(incarnation)
                .writeLong(runId)
                .writeByte(loopIndex)
                .writeByte(loopCount)
                .writeInt(destinationNodeId)
                .writeInt(observed.incarnation())
                .writeLong(observed.runId())
                .writeLong(observed.journalOffset())
                .writeInt(epoch)
                .writeLong(schemaVersion);
        Wire.writeList(frame, endpoints, Encoding::writeAddress);
        return FrameCodec.finishFrame(frame);
    }

    static Handshake decode(ByteBuf payload) {
        if (payload.readInt() != MAGIC) {
            throw new DecoderException("the peer does not speak Rondo's peer protocol");
        }
        Handshake handshake = new Handshake(
                negotiateVersion(payload),
                Status.values()[payload.readUnsignedByte()],
                new UUID(payload.readLong(), payload.readLong()),
                payload.readInt(),
                payload.readInt(),
                payload.readLong(),
                payload.readByte(),
                payload.readByte(),
                payload.readInt(),
                new Progress(payload.readInt(), payload.readLong(), payload.readLong()),
                payload.readInt(),
                payload.readLong(),
                Wire.readList(payload, Encoding::readAddress));
        if (handshake.loopCount < 1
                || handshake.loopCount > NodeConfig.MAX_LOOP_COUNT
                || handshake.loopIndex < CONTROL
                || handshake.loopIndex >= handshake.loopCount) {
            throw new DecoderException("loopIndex or loopCount is out of range: " + handshake);
        }
        return handshake;
    }

    /** Both sides use the highest message version that both support, so a later release can serve this one. */
    private static int negotiateVersion(ByteBuf payload) {
        int transportVersion = payload.readUnsignedShort();
        int highestVersion = payload.readUnsignedShort();
        if (transportVersion != TRANSPORT_VERSION
                || highestVersion < MessageCodec.LOWEST_VERSION
                || payload.readUnsignedShort() > MessageCodec.VERSION) {
            throw new DecoderException(
                    "the peer has transport version %d and message version %d, expected %d and support for %d to %d. %s"
                            .formatted(
                                    transportVersion,
                                    highestVersion,
                                    TRANSPORT_VERSION,
                                    MessageCodec.LOWEST_VERSION,
                                    MessageCodec.VERSION,
                                    UPGRADE_STEP));
        }
        return Math.min(highestVersion, MessageCodec.VERSION);
    }
}
